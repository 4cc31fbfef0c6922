# D35: An accepted loss stops a recovery once the batch's name is reused

- **Found by** the model that tested the part `restarts`.
- **How it showed.** `--allow-incomplete` left out "week1", and other samples were ingested under that name. The next
  `recover-catalog` failed, because "week1.recovered-..." could not be restored.
- **Cause.** `add_batch` gave the renamed batch a new commit sequence, which was not among the accepted losses.
- **Fix.** The new sequence is accepted if the former one was.
- **Test.** `test_reused_batch_name_allows_recovery`, with two later recoveries.
- **Cost.** None outside a recovery.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_reused_batch_name_allows_recovery`
