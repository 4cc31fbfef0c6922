# L47: a forked catalog deleted the chunks of the commit that the merge kept

Status: fixed.

- **Found by** a model that reviewed the fix of [S45](S45-stripe-past-allocation-outlives-erasure.md), which made it certain. It was a race before.
- **Symptom.** Two histories each repeated a part and committed one batch. When the first one's machines returned, the running catalog
  deleted that history's stripes in the second before it stopped. The merge kept the first commit, and the batch could not be restored.
- **Cause.** The merge chose between two commits of one attempt by the length of their histories alone.
- **Fix.** If the kept commit is unreadable, the recovery takes the other one, and records that in an event. A catalog never deletes
  its own commit's stripes, so that of the last running one is intact.
- **Rejected.** Checking a node's records before a deletion: only 7 machines have an event, and the others can return first.
- **Test.** `test_fork_keeps_chunks_of_kept_commit`, also with `--same-indexes`, whose failure was a race.
- **Cost.** For such a batch, a recovery reads the chunks' descriptors up to three times.

**Regression tests.**

- `tests/fault/test_merged_parts.py::test_fork_keeps_chunks_of_kept_commit`
