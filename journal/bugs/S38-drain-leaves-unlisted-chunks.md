# S38: `admin drain` succeeded while the machine kept unlisted chunks

Status: fixed.

- **Found by** a model that read the code; another model showed it on a running cluster.
- **Symptom.** An ingest was killed before its commit, and the catalog was lost and recovered. `admin drain` of a machine with
  chunks of that ingest exited with 0, and the files stayed. A drained machine that is switched off counts for no erasure, and
  `status` no longer lists its chunks.
- **Cause.** The drain checked that no recorded chunk and no due deletion remained. An unlisted chunk is neither.
- **Fix.** `NodeStatus.unlisted_attempt_ids` has the unlisted attempts of each live, drained node. The drain moves everything else,
  then exits with 1 and names the files and the remedy. Running and aborted ingests are in the catalog, so their chunks do not count.
- **Rejected.** Deleting the chunks: they may be the last copies of a batch whose records are on machines that are down.
- **Test.** `test_drain_fails_while_the_machine_keeps_unlisted_chunks`.
- **Cost.** After a recovery, an operator must delete a machine's unlisted chunks before its drain succeeds. The drain of a machine
  that is down still succeeds, with the warning to destroy its disks.
