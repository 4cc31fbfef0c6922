# L87: a recovery dropped finished parts that preceded a restore

Status: fixed.

- **Found by** a model that tested the operator's tools.
- **Symptom.** A restore imported a withdrawn batch with the name of an ingest in parts. An ordinary recovery then left out all finished
  parts.
- **Cause.** As for L83, the import's new `commit_sequence` passed for a later batch. So did the withdrawn names of any restored batch.
- **Fix.** `check_reservation` ignores an imported withdrawal, and the names that a batch had already withdrawn when a restore committed it.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_restored_withdrawal_replaces_no_batch`
