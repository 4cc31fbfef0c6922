# L28: A flipped bit in a spilled segment's table was stored

- **Found by** a model that tested the part `core`.
- **Symptom.** The ingest was acknowledged and a scrub found nothing, but the position-major chunk could not rebuild
  that tile.
- **Cause.** A spilled segment is read by range, without the spill file's checksum. The finished tile was verified only
  by its cell digest, which does not cover `max_cell_sizes` or any other bit that decodes to the same cells.
- **Fix.** The table and each stream of a segment have a CRC32C, which `ChunkWriter` checks. A node's builds use the
  same writer. Segments are never stored, so no format changes.
- **Tests.** `test_flipped_spill_file_is_detected`, and `EncodedSegment.EveryFlippedBitFailsTheTile`.
- **Cost.** 4 bytes for each stream while its segment waits, and two CRC32C passes over the encoded bytes.
- **Options.** Checksums by block in `StoredBytes` would cover every reader, but would make each short stream read a
  whole block. Not built.
- **Timing.** Ingests of 1,000 samples and 100,000 sites with 3 threads, alternately on a loaded machine, with the other
  fixes up to 2da30ff included: 727122b took 5.14, 4.40 and 4.16 s (10.1, 8.5 and 8.4 s of CPU), and the new program 4.72, 4.32
  and 5.04 s (8.4, 9.4 and 9.4 s). That is within the noise. All six gave the same rows for 11 samples.

**Regression tests.**

- `tests/fault/test_ingest_acknowledgment.py::test_flipped_spill_file_is_detected`
