# L59: a repair overwrote another history's chunk

Status: fixed.

- **Found by** a model, from reading the fix of [D63](D63-stale-part-chunk-blocks-drain.md), and then reproduced on 7 machines.
- **Symptom.** Two histories had ingested one part under the same stripe indexes. A repair by the one without a commit replaced the other's chunk on its target node.
  The other may hold the only commit ([L51](L51-forked-part-deletes-only-commit.md)), which then has one chunk less for each such transfer.
- **Cause.** Only deletions asked for a copy's writer. A transfer replaces any file with its chunk's name.
- **Fix.** Until a batch in parts is committed, each transfer first asks its target, with the check of a deletion. It fails if the target has another writer's copy,
  and the next one goes elsewhere. The check now also compares the origin IDs, which covers parts without writer IDs.
- **Options.** A refusal by the node would save the call, but needs the batch's state in the request, and a second copy of the check.
- **Test.** `test_repair_keeps_the_chunks_of_another_history`.
- **Cost.** One call per transfer of an uncommitted part. A repair waits while every possible target has such a copy.

A second model read the fix and repeated its tests, without a finding.
