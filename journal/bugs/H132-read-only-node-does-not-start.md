# H132: a node does not start on a read-only disk

Status: fixed.

- **Found by** a model that tested the part `storage`.
- **Symptom.** A disk became read-only during a write. Its node then exited at each start with `cannot unlink ....partial`.
- **Cause.** The start returned the errors of its cleanup: of an unfinished file, an orphaned marker or a former generation, and of the `fsync` of the directory and of the tombstone log.
- **Fix.** The node starts, serves its chunks, and reports that its disk refuses deletions. Its inventory lists the unfinished file, and a former generation is deleted once the disk is writable.
  A failed `fsync` of the directory still ends the start if the disk accepts changes.
- **Cost.** None.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_node_starts_on_a_read_only_disk_with_leftover_files`
