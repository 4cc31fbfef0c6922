# D18: in a store with only LGT, PGEN, Dask and `--fields GT` fail

A model that tested the part `connectors` found it. They failed with `unknown FORMAT field "GT"`.

**Cause.** `check_field_names` knew only the stored keys.

**Fix.** GT is known wherever LGT is.

**Tests.** The regression test below; `test_query_may_name_the_genotype_that_lgt_gives` in
`tests/cluster/test_call_fields.py`.

**Cost.** None.

**Review.** A model that tested the fix found that `open_dataset` failed for a triploid LGT, whose stored shape is that
of text. It now reads GT to measure the ploidy if an LGT has 5 or more characters (`tests/python/test_local_genotypes.py`).

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_local_genotype_store_has_gt`
