# L78: a position-major chunk that returned after a forced recovery was never used

Status: fixed.

- **Found by** a model that tested the write path.
- **Symptom.** A stripe that survived only by that chunk stayed unreadable, and each repair failed with "too few usable chunks".
- **Cause.** The primaries' trailers precede the transposition, so the recovered record had no digest for the chunk, and a repair refuses
  such a source.
- **Fix.** As for L77: a second recovery takes the digest from the chunk's own trailer.
- **Cost.** As for L77.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_position_major_chunk_returns`
