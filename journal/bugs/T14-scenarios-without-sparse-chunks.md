# T14: the history-checked scenarios read no sparse or counts chunk

Status: fixed.

- **Found by** a model that read the tests' history.
- **Cause.** Their batches had 24 samples, and such chunks need 128. Half of the calls were carriers, which no sparse chunk holds, and most scenarios ran only `view`.
- **Fix.** One batch in five has 128 samples and mostly rare alleles. In every scenario a further client runs `calls` on those batches, and `count` on all.
  Both also run after the last repair. A run with two such batches fails unless the statistics show that each command has read these chunks.
  The other batches are as before, so the tasks on tiles stay covered.
- **Rejected.** 128 samples in every batch: five times the cells for the checker, and no batch without these chunks.
- **Result.** All 58 tests of those modules passed, on a real disk at a load average of 190 to 590 on 32 cores. They found no bug.

**Regression tests.**

- `tests/fault/test_corruption.py::test_sparse_and_counts_chunks_are_damaged`
