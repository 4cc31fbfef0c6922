# D20: No split dataset of local alleles opens after a withdrawal

**Found by** a model that tested the interfaces. `open_dataset(split_alleles=True)` of a batch with LAD raised `ConflictError`.

**Cause.** After a withdrawal, the scan that measures the arrays reads LAD, and did so without LAA.

**Fix.** That of [D22](D22-split-local-field-needs-unselected-field.md).

**Test.** `test_split_dataset_opens`.

**Regression tests.**

- `tests/python/test_dataset_before_erasure.py::test_split_dataset_opens`
