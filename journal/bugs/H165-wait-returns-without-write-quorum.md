# H165: `wait` returned without a write quorum

- **Found by** a model that filled all disks, and reproduced by another.
- **Symptom.** For about 10 s after full disks were freed, `wait` exited with 0 while `status` showed `record_margin=-4`.
- **Cause.** `wait` required the copies of the existing records, and not that the record set takes a new one. A node counts as unwritable for 10 s after its last failed write,
  and its heartbeat does not tell that period from a disk that is still full.
- **Fix.** Each poll of `wait` already makes every node repeat its test write. The inventory now says whether that has failed, or the disk has another lasting fault
  (`refuses_writes`). While `record_margin` is negative, the cluster has not settled if a live node is unwritable without such a fault.
- **Failed attempt.** The cluster did not count as settled while `record_margin` was negative. Then `wait` never returned beside disks that stay full,
  which failed `test_reboot_beside_full_disks_keeps_the_rack_margin`.
- **Other options.** A shorter period would let placement return to a disk that fails only some writes. A fixed delay in the client would depend on timing.
- **Cost.** One field of the inventory. Without a write quorum, `wait` also goes on beside a disk whose test write succeeds while its other writes keep failing, or takes over 500 ms to fail.

**Regression test.**

- `tests/fault/test_record_quorum.py::test_wait_returns_only_with_a_write_quorum`
