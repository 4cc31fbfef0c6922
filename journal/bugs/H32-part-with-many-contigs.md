# H32: A part of 20,000 samples and 2,000 contigs cannot be finished

**Found by** a model that tested part `review`. It failed with "frame too large" after all its chunks were written.

**Cause.** The description had two uncompressed ploidy counters per sample and contig.

**Fix.** Each list of counters is one zstd frame. The lists of earlier parts are still read.

**Tests.** `test_part_with_many_contigs_is_accepted`.

**What failed.** The script and its control first ended every coordinator. The new estimate of a request's parsed
size asked for the prototype of a map entry, which has none, and a description has a map. It now counts such an
entry without one.

**Limit.** Counters that differ at random between samples compress less. That was not measured.

**Review.** Another model found that the ploidy runs of a chrX of unknown length were still uncompressed: 20,000
samples in 300 files failed in the same way, and took 1,378 MiB. They are one zstd frame too, and that part now
finishes in under 80 MiB (`test_part_with_many_chrx_files_is_accepted`, and
`PloidyMerge.UncompressedRunsOfEarlierPartsAreRead`).

**Regression tests.**

- `tests/cluster/test_ingest_limits.py::test_part_with_many_chrx_files_is_accepted`
- `tests/cluster/test_ingest_limits.py::test_part_with_many_contigs_is_accepted`
