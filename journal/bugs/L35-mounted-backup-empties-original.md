# L35: Nodes that started on a mounted backup emptied the original

- **Found by** a model that reviewed the fixes of L27 and S27.
- **Symptom.** A backup was mounted at a stopped cluster's path, started with `CAP_SYS_ADMIN`, and unmounted. The original then had 0 of 20 chunks.
- **Cause.** A starting node moved its hidden chunks onto any new mount.
- **Fix.** It refuses to start, and moves nothing, if the mount has no identity file, is a copy that lacks a hidden event record or the latest generation of a hidden chunk, or covers the location file too.
- **Options.** Never moving files at a start is simpler, but the `--stopped-node` script of S19 requires that the node starts with no chunk left below the mount.
- **Test.** `test_mounted_copy_keeps_original`, also with `--data-only`. The first fix compared only chunks, and failed the latter when a node had no chunk of the later batch.
- **Cost.** After mounting an empty disk over a stopped node's chunks, the operator moves them and deletes the location file, as without `CAP_SYS_ADMIN`.
- **A current copy** (`--data-only --current-copy`) cannot be told from a disk migration. The second version took it for one, because S27's `--stopped-node` case demanded that. A starting node now refuses every copy while an intact chunk is hidden, and that case requires the refusal and then deletes the original.
- **Running nodes** still took a current copy for a migration, and the original lost 10 of 10 chunks (`test_backup_over_running_nodes_keeps_original`). They now follow the same rule: the node counts as down until the copy is unmounted, or the hidden chunks are deleted. So a migration needs that deletion, which S27's script now makes.

**Regression tests.**

- `tests/fault/test_mounted_backups.py::test_backup_over_running_nodes_keeps_original`
- `tests/fault/test_mounted_backups.py::test_mounted_copy_keeps_original`
