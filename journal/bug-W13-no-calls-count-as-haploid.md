# W13: no-calls that are written `.` count as haploid calls

Status: open.

What remains is in batches of earlier versions, on a contig that is longer than the probe below. A sample keeps a stored ploidy of 2
if it is diploid and mostly called in the probed records, although its later calls would make its ploidy unknown. The manifest and the
site chunks are the same as for a diploid sample, so only a read of every sample's GT on the whole contig can tell, in each query or
in a migration. `tests/regression/answers/stored_ploidy_changes_after_probe.py` shows it.

A model that tested the part `answers` found it. A diploid trio was haploid or missing at its unlisted sites.

**Cause.** On an autosome, `PloidyTracker` gave a missing cell the vector width of its record.

**Fix.** Only calls count, on every contig. For a batch of `profile_version` 0, a query infers the selected
samples' autosomal ploidies again. One scan probes the leading records of each contig, which for a short contig are all. A second reads
the whole contig for the samples that are not stored as diploid, not diploid in the probe, or called in under half of its records.
The first fix checked only stored ploidies other than 2, and a model that tested it found a haploid sample with `./.` in 90% of its
records still assumed `0/0`.

**Tests.** The script in `tests/regression`; `test_no_calls_have_no_ploidy` in `tests/cluster/test_allele_frequency.py`;
`tests/cluster/test_stored_profiles.py`.

**Cost.** Ingest keeps 4 bytes per sample for each contig with a no-call, and such records leave the tracker's fast
path. A query across batches that assumes reference for an earlier batch reads the probe, about 2²⁴ calls per batch and
contig, and the whole contig of each suspect sample.

**Options and limits.** Counting `./.` as diploid would keep the fast path, but gives a haploid sample with `./.` the
same bug. Reading every sample's whole contig is exact, but makes each gene query of an upgraded store a chromosome scan. Refusing
every earlier batch would stop ordinary stores.

**Measured.** Client CPU seconds of 3 alternating runs with 4 threads, on a machine that other jobs overloaded: an ingest of
5,000 samples and 20,000 sites with only GT and 1% no-calls took 0.68, 0.67 and 1.00 at 727122b, and 0.84, 1.19 and 1.03
at fe6b338, which has other fixes too.

**Measured, the probe.** In 3 alternating runs on a busy machine, with 2,000 samples and 60,000 sites per batch, a `count` of 2 kb across two
earlier batches took 73, 98 and 51 ms at 6c3eb6f, and 172, 120 and 102 ms at 6669ce3, with equal output.
