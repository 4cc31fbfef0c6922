# H89: further withdrawals from a very large batch exceeded etcd's request limit

Status: fixed.

- **Found by** a model that reviewed the fix of [W74](W74-recovery-drops-visible-batch.md), which caused it.
- **Symptom.** After 1,200,000 samples of a batch were withdrawn, the next withdrawal failed with "request is too large".
- **Cause.** The pending event had the former batch record, so the transaction held the withdrawn indexes three times instead of twice.
- **Fix.** They are a prefix of the event's, so the pending event stores only their count.
- **Rejected.** A higher request limit, which would apply to every write.
- **Tests.** `test_repeated_withdrawal_fits_request_limit`. `test_pending_withdrawals_keep_the_published_ones` guards the fix itself.
- **Cost.** Reverting a pending withdrawal also parses its event.

**Regression tests.**

- `tests/cluster/test_withdrawal_limits.py::test_repeated_withdrawal_fits_request_limit`
