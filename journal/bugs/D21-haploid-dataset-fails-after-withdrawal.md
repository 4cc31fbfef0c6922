# D21: A dataset of males fails after an unrelated withdrawal

**Found by** a model that tested the interfaces. A chrX chunk raised `ConflictError`, although a new dataset had equal values.

**Cause.** After any withdrawal from a batch, its records have the ploidy of the selected calls. The scan failed wherever that was
lower than the stored one, but only absent cells take the ploidy of their row.

**Fix.** The scan marks those records, and a row fails only if it has absent cells.

**Tests.** `test_haploid_dataset_is_readable` and `test_chunk_without_absent_cells_outlives_an_unselected_withdrawal`.

**Limit.** A row with absent cells of unknown ploidy (D29) still fails whatever the withdrawn sample's ploidy, because its values do change.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_haploid_dataset_is_readable`
