# D104: on full disks, an erasure deleted all copies of an event's record

Status: fixed.

- **Found by** a model that tested the fix of [H158](H158-full-disk-blocks-erasure-of-record.md), which caused it. No release has it.
- **Symptom.** With ENOSPC on every holder of a withdrawn batch's commit record, its 7 copies were deleted. A recovery before space returned needed `--allow-incomplete`.
- **Cause.** Each node deleted a record that it could not rewrite, whatever the other holders did.
- **Fix.** The leader allows that for one node at a time, and only while 7 machines have the record.
- **Rejected.** Overwriting the file in place: that is not atomic, and needs space on a copy-on-write file system.
- **Cost.** If no other machine can take a copy, the erasure waits for space on the second full disk. The deletion request has a new field.

**Regression tests.**

- `tests/fault/test_full_record_disks.py::test_erasure_on_full_disks_keeps_six_copies_of_a_record`
