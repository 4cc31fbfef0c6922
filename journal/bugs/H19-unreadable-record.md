# H19: a record file that failed with EIO was never replaced

**Found by** a model that reviewed the code for the causes of other finds.

**Symptom.** One unreadable record made its node's whole listing fail. The node got no further records, and counted as
absent at the next restart, while `wait` exited with 0.

**Cause.** `RecordStore` took only a wrong checksum for damage.

**Fix.** A listing omits any record that it cannot read, and a start or a scrub sets it aside, so that the leader's audit
writes it again. The file is renamed and tried again at each start, because an I/O error can be temporary. A node that
cannot list its records at all now fails the audit, which is logged.

**Tests.** The regression test below; `RecordStoreTest.UnreadableRecordDoesNotHideTheOthers`.

**Cost.** None.

**Regression tests.**

- `tests/fault/test_failed_disks.py::test_unreadable_record_is_replaced`
