# H165: `wait` returned without a write quorum

Status: open.

- **Found by** a model that filled all disks, and reproduced by another.
- **Symptom.** For about 10 s after full disks were freed, `wait` exited with 0 while `status` showed `record_margin=-4`.
- **Cause.** `wait` required the copies of the existing records, and not that the record set takes a new one. A node counts as unwritable for 10 s after its last failed write.
  The nodes accept records meanwhile, so the margin is too low, and no change fails.
- **Attempt,** undone. The cluster did not count as settled while `record_margin` was negative. Then `wait` never returned beside disks that stay full,
  which failed `test_reboot_beside_full_disks_keeps_the_rack_margin`. A fix must tell the 10 s from a full disk. They keep placement away from a disk that fails only some writes.

**Test,** which is expected to fail:

- `tests/fault/test_record_quorum.py::test_wait_returns_only_with_a_write_quorum`
