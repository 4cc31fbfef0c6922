# L86: One damaged snapshot file made a whole backup unusable

Status: fixed.

- **Found by** a model that reviewed the documented limits.
- **Symptom.** One flipped bit in `snapshot.N` failed `verify`, `restore` and `create`, although every chunk was intact. The manual told the operator to keep a copy.
- **Cause.** The snapshot was written once.
- **Fix.** Each run also writes `snapshot.N.replica`. Every command takes either file; `verify` names the other and fails, `restore` prints a notice, and `create` writes both again. A backup of an earlier release gains the replica at its next run.
- **Cost.** One more small file. The format stays 1: earlier releases call the replica foreign, and ignore it.

**Regression tests.**

- `tests/cluster/test_backup_files.py::test_either_snapshot_file_restores_the_backup`
