# W13: no-calls that are written `.` count as haploid calls

A model that tested the part `answers` found it. A diploid trio was haploid or missing at its unlisted sites.

**Cause.** On an autosome, `PloidyTracker` gave a missing cell the vector width of its record.

**Fix.** Only calls count, on every contig. For a batch of `profile_version` 0, the maintenance leader reads all GT of the autosomes
once, and stores the ploidies beside the manifest. They can be recomputed, so they have no event. Until they exist, a query runs the same
code for its own contigs and samples. They reach clients in a field of their own, because an open dataset compares the stored
`ploidy_zones`. A dataset's ploidy dimension now follows the corrected ploidies too.

**Two earlier fixes failed.** The first checked only stored ploidies other than 2, and a model that tested it found a haploid sample with
`./.` in 90% of its records still assumed `0/0`. The second probed each contig's leading records in every query, and missed a
sample whose haploid calls follow them.

**Tests.** Four scripts; `test_no_calls_have_no_ploidy` in `tests/cluster/test_allele_frequency.py`;
`tests/cluster/test_stored_profiles.py`, which compares the answers with and without the stored result, and checks its redaction.

**Cost.** Ingest keeps 4 bytes per sample for each contig with a no-call, and such records leave the tracker's fast
path. The leader scans each earlier batch once after an upgrade or a recovery, with 2 threads and a scan limit of 256 MiB. Until then, a query
across batches that assumes reference reads its samples' whole contigs. A restart of the leader repeats the unfinished batch.

**Options.** Counting `./.` as diploid would keep the fast path, but gives a haploid sample with `./.` the
same bug. Without a stored result, each gene query of an upgraded store would stay a chromosome scan. Refusing
every earlier batch would stop ordinary stores.

**Measured.** Client CPU seconds of 3 alternating runs with 4 threads, on a machine that other jobs overloaded: an ingest of
5,000 samples and 20,000 sites with only GT and 1% no-calls took 0.68, 0.67 and 1.00 at 727122b, and 0.84, 1.19 and 1.03
at fe6b338, which has other fixes too.

**Measured, the former probe.** In 3 alternating runs on a busy machine, with 2,000 samples and 60,000 sites per batch, a `count` of 2 kb across two
earlier batches took 73, 98 and 51 ms at 6c3eb6f, and 172, 120 and 102 ms at 6669ce3, with equal output.

**Measured, the stored result.** On a busy machine, with two batches of 727122b of 2,000 samples and 30,000 sites each, a `count` of 2 kb
took 338 to 516 ms without the result (9 runs), and 37 to 85 ms with it (6 runs), in alternating groups of 3 and with equal output.
The leader stored it within 1.7 s, and again after a restart and after a recovery.

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_no_calls_keep_autosomal_ploidy`
- `tests/cluster/test_format_2_batches.py::test_unknown_ploidy_is_not_assumed`
- `tests/cluster/test_format_2_batches.py::test_no_calls_do_not_decide_ploidy`
- `tests/python/test_dataset_equals_read.py::test_stored_triploid_fits_dataset`
