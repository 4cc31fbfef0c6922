# CI time and intermittent failures

## Problem

`.ci/run` must end within 30 minutes on 32 cores with a cold ccache, and one failed test fails it.
With its stages in sequence, `make test` ended at 692 s, and about 560 s of ASan and 480 s of TSan
followed. The fault tests had been dropped from the TSan stage for time.

## Where the time goes

CPU seconds include the servers, which a subreaper collected. The machine was loaded by other work.

| Work | CPU seconds | Cores per pytest worker |
|---|---|---|
| Build with ASan and UBSan | 1,900 | |
| Build with TSan | 1,580 | |
| Cluster and fault tests, release | 3,230 | 1.6 |
| The same under ASan, 96% of them | 6,630 | 2.0 |

An idle cluster of 10 machines takes one core, two thirds of it in etcd. Starting one takes 2.4 s,
so set-up and tear-down are 12% of the test time. Eight workers therefore left half of the cores idle.

## Options

| Option | Result |
|---|---|
| Builds, linters and fuzzers beside the tests, at the lowest priority | Chosen. They have no timeouts, and fill the idle cores and each stage's tail |
| One pytest worker per 3 cores instead of 4 | Chosen. The workers then need 22 of 32 cores |
| ctest beside pytest under a sanitizer | Chosen. `tile_codec_test` alone took 158 s under ASan, before pytest could start |
| Sharding the unit tests instead | Rejected: one test case takes 52 s |
| Relative paths in ccache | Chosen. The wheel's objects are those of the release build |
| `atexit_sleep_ms=0` for TSan | Chosen. The default is a second for each process that exits with a running thread |
| A smaller ASan quarantine and shorter allocation stacks | Rejected: no measurable gain, and less detection |
| `-O0` or outlined ASan checks | Rejected: 10% to 40% less compile time on two files, at the cost of slower tests |
| Repeating a failed test | Rejected: three of the five cases below were defects of the product |

## Result

One run of `.ci/run` on a fresh clone of f78ff2c, with 32 cores and an empty ccache, passed in 1,136 s.
The aim was 1,080 s. The options were not timed one by one.

| Stage | Seconds | Beside it | Seconds |
|---|---|---|---|
| Release build and wheel | 106 | | |
| `make test` | 228 | ASan and TSan builds | 316 |
| `make test-asan` | 357 | `make lint` | 372 |
| `make test-tsan` | 274 | `make fuzz test-install` | 342 |

The run used 29,600 CPU seconds, so 32 cores need at least 925 s. The tests waited 171 s in all for the
background targets; only `build-asan` has to end before the next stage. Not tried: one background
queue across the stages, and sanitizer builds without the benchmark programs that no test runs.
On 2 cores the same work would take over 4 hours.

## Intermittent failures

| Test | Cause | Fix |
|---|---|---|
| `test_chunks_of_a_forgotten_ingest_keep_an_erasure_pending` | The test listed a killed client's chunks while a node was finishing a write: 2 of 60 trials | The test lists them later |
| `test_killed_machines_with_several_nodes` | A pause blocked the repair that a commit waits for | [fault-suite.md](fault-suite.md#a-commit-while-maintenance-is-paused) |
| `test_periodic_scrub_repairs_without_a_command` | A stripe verification overlapped the repair of a corrupt chunk, and marked the new copy as corrupt | The mark names the generation that was verified |
| `test_short_windows_do_not_read_their_boundary_pages_again` | Under load a hedged read came from the other layout, whose bytes differ. Stalling a node for 0.6 s changed the count in 3 of 3 scans, and in none with the layout forced | The test forces the layout that the scan chooses anyway |
| `test_random_faults`, slow but passing | A cut-off coordinator retried unreachable nodes for every record | [fault-suite.md](fault-suite.md#a-coordinator-that-is-cut-off-during-a-commit) |

A second model reviewed each test that was replaced, and found it as strict as before.
