# H131: full disk blocks sparse build

Status: open.

- **Found by** a model that tested the part `storage`.
- **Symptom.** One full or read-only disk prevents sparse builds, and `wait` never returns.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** hang. **Promises:** AVL9, AVL10. **Script:** `full_disk_blocks_sparse_build.py`.
- **Trigger:** a tile over `build_memory_bytes` (16 MiB; a full-size one has 256 MB) has all its complete chunks on full or read-only disks: one disk with `--position-fields`, else two (`--both-layouts`).
  A sparse or counts chunk of its site group is then due: it was lost, its machine has been down for 10 s, or the batch is new.
- **What happens:** each build fails with `cannot spill to spill-directory=...` and is repeated without end, each time blaming a healthy target. `wait` exits with 1 at its timeout, with `missing_chunk_count=1`.
  By the code, `admin drain` of any other machine does not return either, and `has_incomplete_stripe` stops all rebalancing. Every chunk of the tile is readable throughout.
- **Count:** 4 of 4 (2 with one full disk, 1 with two, 1 with two read-only ones); control 0.
- **Cause:** `send_part` in `src/node/sparse_build_service.cc` copies the tile that its own disk holds into a temporary file on that disk. `SparseBuild::fetch_part` asks only the nodes of the tile's two chunks.
  A disk that placement has filled to `reserved_bytes` (256 MiB) also lacks room for two full-size tiles, or for one of a rotating disk.
- **Same mistake:** any fault that keeps those nodes from encoding, though they serve reads: broken links to both copies of the site chunk, or a disk that corrupts writes.
- **Right:** read the stored chunk in place, or let another node encode the part.

**Test,** which runs `tests/reproducers/storage/full_disk_blocks_sparse_build.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
