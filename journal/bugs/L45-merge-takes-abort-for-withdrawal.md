# L45: a merge took an abort for a withdrawal

Status: fixed.

- **Found by** a model that reviewed the fix of [L43](L43-merged-batch-drops-parts.md).
- **Symptom.** One history had committed a batch's parts, and the kept one had aborted them. The recovery exited with 0 without the
  acknowledged batch, and said that it had been withdrawn.
- **Cause.** The search for a repeated ingest matched the aborted record of the same attempt, and every state but committed counted as withdrawn.
- **Fix.** It skips aborted records, so the commit wins whichever history is kept. If the abort has deleted the chunks, that is a reported loss.
- **Test.** `test_abort_is_no_withdrawal`, also with `--swap`.

**Regression tests.**

- `tests/fault/test_merged_parts.py::test_abort_is_no_withdrawal`
