# W228: a recovery served a withdrawn sample in a batch that it merged again

Status: fixed.

- **Found by** a model that reviewed the second fix of [L97](L97-recovery-erases-reused-name.md), which caused it. No release has it.
- **Symptom.** A forced recovery lost a batch and the withdrawal of its sample S, and a later batch had S again. Once that one was superseded and all records had returned, it was served with S.
- **Cause.** Every event before a commit counted as known to its ingest, also those that the catalog lacked then. S therefore passed for a deliberately reused name.
- **Fix.** The events and the batches that the preceding recovery listed as absent do not count. An omitted batch's names count through its tombstone.
- **Review.** A model found the same where no event has that list: an earlier release made the recovery, or its record is lost. Only the events of the commit's own epoch count then.
- **Cost.** The remainder of L97.

**Regression test.** `tests/cluster/test_restored_identities.py::test_returned_withdrawal_reaches_a_superseded_batch`
