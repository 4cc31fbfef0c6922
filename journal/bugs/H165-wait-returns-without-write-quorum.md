# H165: `wait` returned without a write quorum

Status: fixed.

- **Found by** a model that filled all disks, and reproduced by another.
- **Symptom.** For about 10 s after full disks were freed, `wait` exited with 0 while `status` showed `record_margin=-4`.
- **Cause.** `wait` required the copies of the existing records, and not that the record set takes a new one. A node counts as unwritable for 10 s after its last failed write.
- **Fix.** The cluster has not settled while `record_margin` is negative. The 10 s stay: they keep placement away from a disk that fails only some writes.
- **Cost.** Such a `wait` takes up to 10 s longer.

**Regression tests.**

- `tests/fault/test_record_quorum.py::test_wait_returns_only_with_a_write_quorum`
