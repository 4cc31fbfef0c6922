# D75: a sparse build stores a flipped bit

Status: fixed.

- **Found by** a model that tested the part `storage`.
- **Symptom.** One flipped bit in a read of the target's temporary file was stored in a sparse chunk under valid page checksums and a valid digest. Queries read the tiles instead, and no scrub found it.
- **Cause.** The merge read its pages back unchecked, and only then computed the digest.
- **Fix.** The merge's temporary files are checksummed, and so is that of a node's recovered chunk, which it sealed with new page checksums.
  For chunks that are already stored, a scrub verifies the inner checksums, a query reports a page that fails them, and a copy of a counts chunk verifies its source.
- **Cost.** A scrub reads sparse and counts chunks twice, and a query checksums their pages twice.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_sparse_build_stores_no_wrong_bit_of_a_temporary_file`
- `ChunkScrubberTest.WrongSparsePageUnderAValidDigestIsFound`
