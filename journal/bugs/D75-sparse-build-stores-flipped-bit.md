# D75: sparse build stores flipped bit

Status: open.

- **Found by** a model that tested the part `storage`.
- **Symptom.** A flipped bit in a temporary file is stored in a sparse chunk under valid checksums.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** other promise. **Promises:** COR1, COR4, OPS2. **Script:** `sparse_build_stores_flipped_bit.py`.
- **Trigger:** one flipped bit in one read of the target's temporary file while it merges a sparse chunk. The script lowers `build_memory_bytes`; a full-size batch spills by default.
- **What happens:** the stored chunk differs from a correct build in that byte, with valid page checksums and digest. After queries, `admin scrub` reports 0 corrupt chunks and `wait` exits with 0.
  Answers stay right, since the sparse page's own CRC fails and the query reads the tiles, but no query reports it.
- **Count:** 2 of 2; control 0.
- **Cause:** `SparseBuild` in `src/node/sparse_build_service.cc` uses `spill_store_.get_storage()` without `make_checksummed_storage`, unlike `send_part`. `SparseSectionWriter::drain_pages` reads the pages back unchecked and only then computes the digest.
- **Same mistake:** a counts chunk's replica copies the damage. `RecoveredChunkCache::load_ranges` in `src/node/reconstruction_service.cc` seals unchecked bytes of a temporary file with new page checksums (not run).
- **Right:** checksum the temporary files, or verify the merged chunk; and report a sparse page whose CRC fails.

**Test,** which runs `tests/reproducers/storage/sparse_build_stores_flipped_bit.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
