# S21: A dataset's array widths reveal an erased sample's genotypes

**Found by** the models that tested the parts connectors and administration.

**How it showed.** The width of `call_LAD` at one position was the withdrawn sample's number of local alleles, and `ploidy` its ploidy.

**Cause.** `index_rows` takes the shapes from the site columns, which keep the widest cell of all input samples.

**Fix.** If a batch with a withdrawn sample has a stored width above the one that the dataset would have anyway, the index is
built again from the cells of those fields, whose shapes are narrowed. Reading all cells would be simpler, but every dataset
of GT, DP, AD and PL would then be read twice.

**Test.** `tests/python/test_dataset_shapes.py`, with one and two batches.

**Cost.** Opening such a dataset reads those fields once.

**Regression tests.**

- `tests/python/test_dataset_privacy.py::test_dimensions_omit_withdrawn_sample`
- `tests/python/test_dataset_privacy.py::test_widths_omit_withdrawn_calls`
