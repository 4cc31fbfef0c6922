# D22: A split local field needs LAA in `--fields`

**Found by** a model that tested the interfaces. `view --split-alleles --fields GT,LAD` failed, while `calls` returned those cells.

**Cause.** The scan did not read the LAA or LA to which the field refers.

**Fix.** A scan of split rows reads them with any local field, and returns them only if they are selected.

**Tests.** `test_split_local_field_needs_no_other_selection`. `test_dragen_local_alleles_as_text` demanded the error, and now demands the cells.

**Regression tests.**

- `tests/cluster/test_field_selection.py::test_split_local_field_needs_no_other_selection`
