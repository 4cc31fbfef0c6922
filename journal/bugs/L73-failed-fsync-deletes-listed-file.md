# L73: A failed `fsync` in `backup create` deleted a file of the committed snapshot

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** A run on a target whose `fsync` failed deleted the chunk list of the oldest batch, which no restore could then return.
- **Cause.** Any failure to open, read or sync a file counted as damage. The file was unlinked, and its replacement too when that failed.
- **Fix.** Only a missing file, or a wrong size or digest, is damage; any other error ends the run. An existing or listed file is replaced by renaming a temporary file that has been read back.
- **Rejected.** A temporary name for every file: a rename copies the object on an object-store mount, and a full target that refuses renames would keep no finished chunk.
- **Cost.** An unreadable manifest or chunk list of a committed batch fails each run, with its path, until it is deleted.

**Regression tests.**

- `tests/cluster/test_backup_target_faults.py::test_create_succeeds_or_keeps_the_previous_snapshot`
