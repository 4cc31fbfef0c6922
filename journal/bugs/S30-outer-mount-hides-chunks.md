# S30: A mount above a disk's mount point hid chunks from an erasure

- **Found by** a model that reviewed the fixes of S19 and L27.
- **Symptom.** After mounts in the wrong order a node started empty, and an erasure was complete with 12 or 13 chunk files on its disk.
- **Cause.** `/proc/self/mounts` still lists a covered mount, so the node took the empty directory for a replaced disk.
- **Fix.** An entry counts only if `statx` finds a mount's root at its path, for the location file and for `/etc/fstab`. The node refuses to start. Before Linux 5.8, only an absent path is detected.
- **Test.** `test_outer_mount_hides_no_withdrawn_chunks`.
- **Cost.** One `statx` per enclosing mount at a start.

**Regression tests.**

- `tests/fault/test_late_mounts.py::test_outer_mount_hides_no_withdrawn_chunks`
