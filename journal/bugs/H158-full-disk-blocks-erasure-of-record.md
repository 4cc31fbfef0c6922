# H158: A full disk blocked the erasure of a withdrawn batch's manifest

Status: fixed.

- **Found by** a model that reviewed the fix of [S84](S84-erased-batch-keeps-names-on-disks.md), which caused it. No release has it.
- **Symptom.** With ENOSPC on a machine that held the commit's record, `wait` timed out.
- **Cause.** The node wrote the new file beside the old one.
- **Fix.** It then deletes the old file, and tries once more. If the disk is still full, the maintenance leader writes another copy elsewhere. Since [D104](D104-full-disks-delete-every-record-copy.md), it deletes only the seventh copy.
- **Cost.** Until then the event has one copy fewer for each such disk, and the new copy lacks the hashes of the names.

**Regression tests.**

- `tests/fault/test_full_record_disks.py::test_erasure_of_a_manifest_needs_no_space`
