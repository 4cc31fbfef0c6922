# W52: PGEN of one LGT batch has only missing calls

A model that tested the part `connectors` found it. The export exited with 0.

**Cause.** Only rows across batches, and split or masked rows, derived GT.

**Fix.** A query that names GT derives it, and so do arrays of a batch that defines both fields. A plain `view` stays as
ingested. `returns_alternate_counts` refuses a batch that has only LGT.

**Tests.** The regression test below; `test_query_may_name_the_genotype_that_lgt_gives` in
`tests/cluster/test_call_fields.py`; `tests/python/test_local_genotypes.py`.

**Cost.** Those rows have a recomputed AC, AN and AF, and take the slower path of merged rows.

**Review.** A model that tested the fix found that such rows ignored LEN blocks: a stored AF=0.005 became 0.5, and a
variant record with LEN ended the export with SIGSEGV. The matrix plan did not know of the conversion, so the scan had
neither a context nor the structural INFO column. It now has both (`tests/cluster/test_length_blocks.py`).

**Regression tests.**

- `tests/cluster/test_field_selection.py::test_pgen_has_local_genotype_calls`
