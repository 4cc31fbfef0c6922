# L87: a recovery dropped finished parts that preceded a restore

Status: fixed.

- **Found by** a model that tested the operator's tools.
- **Symptom.** A restore imported a withdrawn batch with the name of an ingest in parts. An ordinary recovery then left out all finished
  parts.
- **Cause.** As for L83, the import's new `commit_sequence` passed for a later batch. So did the withdrawn names of any restored batch.
- **Fix.** `check_reservation` ignores an imported withdrawal, and the names that a batch had already withdrawn when a restore committed it.
- **Displaced parts.** Parts whose samples another history had committed were also dropped with exit code 0. A recovery now stops for finished
  parts that any batch displaces, and records the loss that `--allow-incomplete` accepts.
- **Cost.** Parts that an earlier release's recovery dropped with a warning need `--allow-incomplete` once more.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_restored_withdrawal_replaces_no_batch`
- `tests/cluster/test_unknown_histories.py::test_parts_that_another_history_displaces_stop_a_recovery`
