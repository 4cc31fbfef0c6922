# D119: a restore left out a batch that had been restored after its supposed replacement

Status: open. It is fixed unless an earlier version has recorded the loss.

- **Found by** a model that tested the fix of [W220](W220-restore-serves-twice-replaced-batch.md), which caused it. No release has it.
- **Symptom.** A batch with sample S was ingested and withdrawn. Then an older batch with S was restored, backed up, and lost. The whole restore left it out as replaced, and exited with 1.
- **Cause.** A restore keeps the time of the batch's first commit, so the withdrawn batch counted as the later one.
- **Fix.** A withdrawn batch replaces nothing if a run has listed it while the cluster still had the other batch.
- **Rejected.** Comparing the commit sequences first: a catalog that returns to an old copy uses them again, which was a remainder of W220. Comparing with the time of the last run without a loss was built first, and served a replaced batch after a step of the clocks.
- **Cost.** A new field in `BackupBatch`.
- **Remainder,** found by a model that reviewed the fix. A snapshot of an earlier version that already records the loss does not say which batch came first. The restore then still leaves the batch out and names `--batch`, also beside an unrelated withdrawn batch whose names are lost.
  0.3.0 restores it, and serves a replaced batch in the other order. No fix has been built.

**Test,** which is expected to fail:

- `tests/cluster/test_stored_restoration.py::test_restore_serves_a_batch_whose_loss_an_earlier_version_has_recorded`

**Regression test.** `tests/cluster/test_restore_comparisons.py::test_restore_serves_a_batch_that_was_restored_after_its_replacement`
