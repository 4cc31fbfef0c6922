# L36: Damaged chunks below a mount overwrote a restored backup

- **Found by** a model that reviewed the fixes of L27 and S27.
- **Symptom.** A current backup was mounted over damaged chunk files. The start overwrote all 10 intact ones.
- **Cause.** `move_chunk_files` replaced a file of the same name, and deleted an earlier generation, without reading either.
- **Fix.** Where both directories have a chunk, both files are verified. One is deleted only if the other is intact, and it is earlier, damaged or equal. Otherwise the node stays down and names the file.
- **Test.** `test_hidden_damage_spares_restored_chunks`.
- **Cost.** The move reads both files of such a chunk, and syncs the mounted file system once.

**Regression tests.**

- `tests/fault/test_mounted_backups.py::test_hidden_damage_spares_restored_chunks`
