# W8: An open Dask dataset returns wrong chromosomes

**Found by** the model that tested the part clients.

**How it showed.** After the withdrawal of an unselected batch, `contig_id[variant_contig]` gave chrM for rows of chr1.

**Cause.** The dataset pinned contig indexes, but each chunk took the store's current contig order, which the withdrawn
batch had set. The pinned digest also omitted INFO: a key that a withdrawal hid in one of two batches changed silently.

**Fix.** `PinnedSnapshot` has the contig order and the batches of each INFO key. `open_pinned_view` scans in that order,
and fails with `ConflictError` for a key whose batches differ. Failing on any change of the order would be simpler, but
would end a dataset that the withdrawal does not affect.

**Test.** `test_dataset_keeps_its_values_until_a_withdrawal_changes_them`, with chunks within and across contigs.

**Cost.** A pickled dataset holds the contig names once more.

**A find in the fix.** The model that reviewed it withdrew an unselected diploid sample beside haploid ones. Absent cells of other
batches take their row's ploidy, so they changed from `[-1, -1]` to `[-1, -2]`. Such a chunk now raises `ConflictError`
(`test_chunk_fails_where_a_withdrawal_changes_the_ploidy_of_absent_cells`).

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_contig_indexes_are_stable`
