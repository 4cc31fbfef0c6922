# L43: a merged batch displaced finished parts without a report

Status: fixed.

- **Found by** a model that tested the fix of [L41](L41-merge-drops-finished-part.md).
- **Symptom.** One history had committed a batch, and the other had finished all parts of another batch with that name. The recovery
  dropped the parts without a word, and `ingest --commit` then said that the batch was already saved.
- **Cause.** A plan whose name is committed was taken as superseded, which holds only within one history.
- **Fix.** After the merge, `list_displaced_parts` reports a loss if a history that lacks a finished part has committed its batch name.
- **A second case.** A plan that the kept history had aborted hid the other history's parts of that name, because it had the higher sequence.
  Ended plans are now skipped before the latest is chosen, so those parts are restored.
- **Rejected.** Renaming the committed batch would keep both, but an acknowledged batch would yield its name to an unacknowledged one.
- **Test.** `test_merged_batch_keeps_parts_of_its_name`, also with `--swap` and `--aborted`.
- **Cost.** Such a merge needs `--allow-incomplete`, also if the batch replaced those parts deliberately.

**Regression tests.**

- `tests/fault/test_merged_parts.py::test_merged_batch_keeps_parts_of_its_name`
