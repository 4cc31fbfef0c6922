# D63: a killed part writer's chunk blocked `wait` and every drain

Status: fixed.

- **Found by** a model that reviewed the fix of [L51](L51-forked-part-deletes-only-commit.md).
- **Symptom.** A machine that had missed a catalog recovery returned with a killed writer's chunk. Until the batch's commit, `wait`
  timed out with every count at 0, and no drain returned.
- **Cause.** The job refused to delete the copy, but the assessment of its stripe still counted that deletion as due.
- **Fix.** The job reports each foreign copy and deletes the others. The leader marks it in its inventory, and counts no deletion of it
  while the batch is uncommitted. Transfers avoid the node where they would overwrite it. The drain of its machine exits with 1 and
  names the batch. A new leader has no marks, so it repeats the job before it reports a settled cluster.
- **Rejected.** Ignoring all due deletions of an uncommitted batch would let a drain succeed with chunks left. A mark in the
  stripe's record would change the stored format.
- **Test.** `test_stale_part_chunk_allows_drain`. It first accepted any message that named the commit, and now requires the above.
- **Cost.** One job per stripe with a foreign copy, in each leader's term.
- **Limit.** A transfer of the same slot could still overwrite a foreign copy ([L59](L59-repair-overwrites-forked-chunk.md)).

**Regression tests.**

- `tests/fault/test_reissued_identifiers.py::test_stale_part_chunk_allows_drain`
