# D114: 0.3.0 restored a backup of 0.4.0 with exit code 0, and could not read the batch

Status: fixed.

- **Found by** a model that tested upgrades with the programs of 59e34c3b.
- **Symptom.** After the restore, `view` failed with "invalid format table in a site chunk". The upgrade's last step also updated the only backup
  with which an operator could return to 0.3.0.
- **Cause.** A backup copies payloads unchanged. The site chunk gained an encoding, and the snapshot kept `format_version` 1.
- **Fix.** Snapshots have format 2, which `create`, `verify` and `restore` of 0.3.0 refuse. Format 1 is read as before. The upgrade takes a backup with
  0.3.0 first, and the next one to a new directory.
- **Options.** Refusing to update a directory of format 1 would stop every scheduled backup at the upgrade, and leave withdrawn cells in it.
- **Cost.** A new backup format. A run of 0.4.0 converts a directory even if it copies no chunk.

**Regression tests.**

- `tests/cluster/test_backup_files.py::test_backup_has_a_format_that_earlier_releases_refuse`
