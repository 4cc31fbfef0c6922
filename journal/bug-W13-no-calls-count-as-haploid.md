# W13: no-calls that are written `.` count as haploid calls

A model that tested the part `answers` found it. A diploid trio was haploid or missing at its unlisted sites.

**Cause.** On an autosome, `PloidyTracker` gave a missing cell the vector width of its record.

**Fix.** Only calls count, on every contig. For a batch of `profile_version` 0, a query infers each stored autosomal
ploidy other than 2 again, from those samples' GT on the contig.

**Tests.** The script in `tests/regression`; `test_no_calls_have_no_ploidy` in `tests/cluster/test_allele_frequency.py`;
`tests/cluster/test_stored_profiles.py`.

**Cost.** Ingest keeps 4 bytes per sample for each contig with a no-call, and such records leave the tracker's fast
path. Each query of an affected earlier batch reads those samples' GT of the whole contig.

**Options and limits.** Counting `./.` as diploid would keep the fast path, but gives a haploid sample with `./.` the
same bug. A stored ploidy of 2 is not checked, since that needs a scan of every earlier batch. It is wrong only for a
sample that is not diploid and has no call in about 90% of the records.

**Measured.** Client CPU seconds of 3 alternating runs with 4 threads, on a machine that other jobs overloaded: an ingest of
5,000 samples and 20,000 sites with only GT and 1% no-calls took 0.68, 0.67 and 1.00 at 727122b, and 0.84, 1.19 and 1.03
at fe6b338, which has other fixes too.
