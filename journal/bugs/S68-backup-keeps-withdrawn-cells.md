# S68: `backup create` exited with 0 and kept withdrawn cells

Status: fixed.

- **Found by** two models that tested backups at 59e34c3b.
- **Symptom.** A tile with a withdrawn sample's calls stayed: in a batch that was withdrawn before its copy was complete, after one failed read of the target, and in a linked directory.
- **Cause.** The listing of replaced files skipped an incomplete batch, discarded the errors of `lstat` and of the chunk list, and took a link for a foreign file, although every read and write followed it.
- **Fix.** A withdrawn batch's unlisted files are deleted. Each error fails the run. Links to directories are followed, and two names of one directory are refused, since each would make the other's files obsolete. A replaced file that is itself a link, and an unknown batch whose manifest has a withdrawn name, are named, with exit code 1.
- **Cost.** One `realpath` for each directory of the backup in each run.

**Regression tests.**

- `tests/cluster/test_backup_files.py::test_incomplete_withdrawn_batch_keeps_no_unlisted_tile`
- `tests/cluster/test_backup_files.py::test_replaced_tile_is_deleted_behind_a_linked_directory`
- `tests/cluster/test_backup_files.py::test_replaced_tile_that_is_a_link_is_named`
- `tests/cluster/test_backup_files.py::test_unknown_batch_with_a_withdrawn_sample_is_named`
- `tests/cluster/test_backup_target_faults.py::test_create_succeeds_or_keeps_the_previous_snapshot`
