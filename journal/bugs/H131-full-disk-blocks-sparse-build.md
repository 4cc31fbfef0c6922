# H131: a full disk blocks a sparse build

Status: fixed.

- **Found by** a model that tested the part `storage`.
- **Symptom.** If all complete chunks of a tile of over `build_memory_bytes` were on full or read-only disks, its sparse chunk was never built, and `wait` never returned.
- **Cause.** Only the nodes of the tile's chunks encoded its part, and they need a temporary file.
- **Fix.** If they fail for any reason, the target reads the tile and encodes the part itself, one tile at a time.
- **Cost.** That tile then crosses the network.
- **Rejected.** Reading the stored file in place: the part needs temporary space too, and it would not help a node that cannot reach the site chunk.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_sparse_chunk_is_built_from_a_full_disk`
