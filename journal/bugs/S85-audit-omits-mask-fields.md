# S85: the audit log omits a mask's fields and `freeze list`

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** `view --fields GT --min-gq 30` was logged with only GT, and `freeze list` had no line.
- **Cause.** The plan named only the returned fields, and the listing was exempt.
- **Fix.** The plan also names the fields of the mask, and the listing is recorded.
- **Cost.** `freeze list` fails while a coordinator cannot write its log, as other listings do.

Tests:

- `tests/cluster/test_audit_log.py::test_mask_fields_and_freeze_listing_are_logged`
