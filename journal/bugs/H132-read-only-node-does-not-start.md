# H132: read only node does not start

Status: open.

- **Found by** a model that tested the part `storage`.
- **Symptom.** A node does not start on a disk that became read-only during a write.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** outage of one node. **Promise:** AVL9. **Script:** `read_only_node_does_not_start.py`.
- **Trigger:** the disk becomes read-only while a chunk is written, which is when ext4 remounts it. The node is restarted later.
- **What happens:** it exits with `cannot unlink ....partial: Read-only file system`, at every start, so none of its intact chunks is served, and the documented drain cannot read them.
- **Count:** 3 of 3; control (read-only without a running write) 0.
- **Cause:** `ChunkStore::load_inventory` in `src/storage/chunk_store.cc` returns the error of `remove_file` for an unfinished file.
- **Same mistake:** an orphaned health marker there; the former generation in `load_chunk_file`, which also fails each `scan_directory` of a running node; `sync_directory` in `open_store` and
  `sync_to_disk` in `TombstoneLog::load_log`, since an aborted ext4 fails `fsync` (not run).
- **Right:** start, serve, and list the file as an unfinished upload that cannot be deleted.

**Test,** which runs `tests/reproducers/storage/read_only_node_does_not_start.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
