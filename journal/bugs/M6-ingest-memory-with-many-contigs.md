# M6: `ingest` takes 1.4 GiB at a limit of 256M with 3,300 contigs

**Found by** a model that tested part `review`. The batch had 20,000 samples and a haploid call on each contig.

**Cause.** Every zone kept its tracker to the end, and the description copied the counters.

**Fix.** Only the current zone has a tracker. The others keep the compressed counts of H32. The peak was 306 MiB in
one run.

**Tests.** `test_memory_is_independent_of_contig_count`.

**Limit.** The manifest still has one byte per sample for each zone whose ploidies differ: 66 MB here, near its
limit of 64 MiB.

**Regression tests.**

- `tests/cluster/test_ingest_limits.py::test_memory_is_independent_of_contig_count`
