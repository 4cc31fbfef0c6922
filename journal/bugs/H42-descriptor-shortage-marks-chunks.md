# H42: A lack of descriptors marked intact chunks

**Found by** a model that tested disks.

**How it showed.** After 0.5 s of EMFILE on 7 of 8 nodes during a scrub, the margin was -1 and repair stopped until the next scrub.

**Cause.** Any error of a verification counted as damage, and only a scrub read a marked chunk again.

**Fix.** A lack of descriptors or memory fails the verification without marking the chunk; the scrub reports that node as skipped. The file check verifies marked chunks again at growing intervals, which also ends other transient errors.

**Tests.** `test_descriptor_shortage_marks_no_chunk`, `ChunkScrubberTest.DamagedChunkThatIsReadableAgainBecomesIntact`.

**Cost.** A damaged chunk that is not repaired is read up to its damage about every 11 minutes.

**Regression tests.**

- `tests/fault/test_failed_disks.py::test_descriptor_shortage_marks_no_chunk`
