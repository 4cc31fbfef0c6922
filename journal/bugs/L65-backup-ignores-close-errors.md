# L65: `backup create` ignored the errors of `close`, and deleted the only snapshot

Status: fixed.

- **Found by** a model that compared the code with the specifications of its system calls.
- **Symptom.** On an `rclone mount` whose remote was full, `create` exited with 0. Its new files were empty, and the previous snapshot was gone.
- **Cause.** That file system reports a failed upload from `close`. `File::~File()` discarded the result, `write_file_atomically()` renamed its file while it was open, and nothing read the new snapshot.
- **Fix.** `File::close_file()` returns the error. Backups, `write_file_atomically()`, chunk files, the tombstone log and the audit log call it. A backup reads back every file that it writes, with its cached pages discarded, and the snapshot again after its rename.
- **Cost.** `create` reads each new file once. This was not measured.

**Regression tests.**

- `tests/cluster/test_backup_target_faults.py::test_create_succeeds_or_keeps_the_previous_snapshot`
- `tests/cluster/test_backup_target_faults.py::test_silently_lost_write_replaces_nothing`
