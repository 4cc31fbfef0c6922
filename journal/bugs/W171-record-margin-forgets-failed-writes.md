# W171: `record_margin` forgets failing writes after 10 s

Status: fixed.

- **Found by** a fault test, which was then changed to poll, and reproduced by a model.
- **Symptom.** While the members' writes kept failing, as under a quota, `record_margin` rose from 2 to as much as 8, and the leader kept moving them into and out of the record set.
- **Cause.** A node counted as writable again 10 s after its last failed write.
- **Fix.** It must also have written and synced a test file of 128 KiB, which it tries whenever it checks its files or reports its inventory. The test's three polls are immediate assertions again.
- **Cost.** A disk that has recovered can stay unwritable for up to one `file_check_interval_seconds` longer.

**Regression tests.**

- `tests/fault/test_record_quorum.py::test_node_is_unwritable_until_a_write_succeeds`
- `tests/fault/test_record_quorum.py::test_full_members_are_reported_with_the_remedy`
