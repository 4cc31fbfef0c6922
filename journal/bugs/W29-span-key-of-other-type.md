# W29: regions miss a deletion whose END or SVLEN is not an Integer

A model that tested the part `ingest` found it. `-r chr1:300` missed a deletion of 100-500.

**Cause.** htslib and `extend_symbolic_spans` read only a single Integer.

**Fix.** `measure_span` reads any Type, and the greatest of several ENDs. Ingest refuses a value that gives no exact
integer. Readers correct earlier batches, and ignore their stored ends if the header defines either key.

**Tests.** The regression tests below; `test_span_keys_may_have_any_type` and `test_inexact_end_is_refused` in
`tests/cluster/test_structural_alleles.py`; `tests/cluster/test_stored_profiles.py`.

**Cost.** A region of such an earlier batch reads its contig's sites from the start.

With 5,000,000 sites per batch of 727122b, a region of 1,000 bases at the contig's end took, as the median of 3 runs on a
loaded machine: for one batch 0.02 s at 727122b and 0.04 s now; for `view` and `count` of two batches 0.03 s, and now 0.18
and 0.21 s. Each shard or Dask chunk pays that, and its plan lists the contig's earlier tiles too. Wide batches were not
measured. Ingesting the batch again removes the cost.

**Options.** The first fix trusted the stored ends under an ordinary header. Regions then still missed several ENDs under
Number=1, an END inside REF, `<del>`, and the SVLEN-only `<DEL>` of a VCF 4.2 batch of 0.1.0, none of which the header
reveals (`test_page_end_hides_no_record` and `test_page_end_hides_no_deletion`).
`tests/unit/scan/record_span_test.cc` demanded that trust, and now demands the opposite.

**Review.** A model that tested the fix found that `<DEL>,<DUP> END=150,180` was counted with another batch's
`<DEL> END=180`. Each allele now has its own END (`tests/cluster/test_structural_alleles.py`).

**Regression tests.**

- `tests/cluster/test_input_values.py::test_span_key_may_have_other_type`
- `tests/cluster/test_format_2_batches.py::test_page_end_hides_no_record`
- `tests/cluster/test_release_upgrade.py::test_page_end_hides_no_deletion`
