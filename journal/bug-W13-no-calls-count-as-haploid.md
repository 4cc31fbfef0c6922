# W13: no-calls that are written `.` count as haploid calls

Status: open.

New batches are right, and so are earlier ones whose stored ploidy is not 2. In a batch of 727122b, a sample that is haploid
on an autosome and `./.` in at least 90% of its records is still assumed to be `0/0`, until the batch is ingested again:
`tests/regression/answers/stored_ploidy_of_no_calls_is_diploid.py`. The manifest does not tell it from a diploid sample, so
every query would have to read its samples' GT of the whole contig first. That was not built, nor was a migration.

A model that tested the part `answers` found it. A diploid trio was haploid or missing at its unlisted sites.

**Cause.** On an autosome, `PloidyTracker` gave a missing cell the vector width of its record.

**Fix.** Only calls count, on every contig. For a batch of `profile_version` 0, a query infers each stored autosomal
ploidy other than 2 again, from those samples' GT on the contig.

**Tests.** The script in `tests/regression`; `test_no_calls_have_no_ploidy` in `tests/cluster/test_allele_frequency.py`;
`tests/cluster/test_stored_profiles.py`.

**Cost.** Ingest keeps 4 bytes per sample for each contig with a no-call, and such records leave the tracker's fast
path. Each query of an affected earlier batch reads those samples' GT of the whole contig, one contig after another:
a tester measured 9.1 s instead of 0.17 s, once, for 2,000 affected contigs.

**Options and limits.** Counting `./.` as diploid would keep the fast path, but gives a haploid sample with `./.` the
same bug. A stored ploidy of 2 is not checked, since that needs a scan of every earlier batch. It is wrong only for a
sample that is not diploid and has no call in about 90% of the records.

**Measured.** Client CPU seconds of 3 alternating runs with 4 threads, on a machine that other jobs overloaded: an ingest of
5,000 samples and 20,000 sites with only GT and 1% no-calls took 0.68, 0.67 and 1.00 at 727122b, and 0.84, 1.19 and 1.03
at fe6b338, which has other fixes too.
