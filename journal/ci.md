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
| Builds, linters and fuzzers beside the tests, at the lowest priority | Chosen at first: they have no timeouts, and fill the idle cores. Withdrawn [later](#stalls-that-ci-caused-itself) |
| One pytest worker per 3 cores instead of 4 | Chosen. The workers then need 22 of 32 cores |
| ctest beside pytest under a sanitizer | Chosen. `tile_codec_test` alone took 158 s under ASan, before pytest could start |
| Sharding the unit tests instead | Rejected: one test case takes 52 s |
| Relative paths in ccache | Chosen. The wheel's objects are those of the release build |
| `atexit_sleep_ms=0` for TSan | Chosen. The default is a second for each process that exits with a running thread |
| A smaller ASan quarantine and shorter allocation stacks | Rejected: no measurable gain, and less detection |
| `-O0` or outlined ASan checks | Rejected: 10% to 40% less compile time on two files, at the cost of slower tests |
| Repeating a failed test | Rejected: three of the five cases below were defects of the product |

## Result with overlapped stages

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

## Failures under stalls

Two more runs of CI failed, each on another rare race, the second in two tests at once. Rerunning the
suite had not found them, so a supervisor ran the tests on 12 cores and stalled their processes at
random times. The machine had a load of 150 to 570 from other work.

| Stall | Method |
|---|---|
| Every process, pytest too; all servers; all etcd members; the clients; one server | SIGSTOP for 1 to 8 s, every few seconds; or for 1 s, every 0.3 s |
| Every fsync, and optionally every rename, unlink and log write | A seccomp notification that is answered late, which reaches etcd too |
| 3% to 30% of the threads, as when a host deschedules a virtual processor | `PTRACE_INTERRUPT` |
| Duplicated and late requests, and etcd writes with an unknown outcome | A patched build: it hedged half of the coordinator calls at once, delayed 12% of the handlers by up to 1.5 s, and reported 1 in 40 transactions as timed out |

Both failures of CI recurred within four minutes.

| Test or symptom | Cause | Fix |
|---|---|---|
| `admin drain`: "was cancelled" (CI) | The drained machine was the maintenance leader. Removing its etcd member emptied its snapshot, and the status listed no machine. **Wrong guess:** that this needed a stalled server | A status that is older than the request is refused |
| `admin recover-catalog`: "another recovery has taken over" (CI) | After 150 ms of silence the client sent copies to other coordinators, and the first error was final. A late copy could also restore its old snapshot over a later catalog | The error is retryable, the fence requires an unchanged head, and the silence limit is 3 s |
| `test_members_with_old_empty_and_damaged_disks_rejoin_a_quorum` | After 8 s without a round, a supervisor reported a lost quorum. `cluster up` printed its warning and returned before the members ran | Only the time between rounds that found too few logs counts |
| `test_coordinators_that_reach_only_etcd_do_not_keep_replacing_each_other` | After a pause of 5 s of the whole cluster, the leader called itself unhealthy and was replaced | `RunningClock` |
| `assert_both_layouts_return`, 3 times | A stall of 250 ms makes a scan of the sample-major layout decode parity, which is correct | The exact assertion applies to the first scan without a hedge; every scan's answer is checked |
| The same, once after that change | A hedge that first had to fetch its stripe record was neither counted nor cancelled | It is counted where it starts |
| `test_lost_machine_is_rebuilt_from_one_source_per_chunk` | Chunks were rebuilt within the grace period. Inferred from the log and the code: a hedged copy of `wait`'s request arrived after the answer, and suspended the grace period for 4 s | Requests carry their command's id and an index, and answered ones are ignored |
| `test_growth_drains_and_a_rolling_restart_fail_no_scan`, without a stall | A server seemed not to exit within 60 s. Not proven: its pid was reused, since `pid_max` is 32,768 and 9,000 threads ran. 92 rounds of stopping 3 machines under load took at most 2.2 s each | The harness compares start times. So does `cluster down`, which could have killed an unrelated process |
| `test_sample_names_beyond_one_etcd_request_are_reserved`, under TSan | The request took over 30 s, 9 s of them stalls. By reading: each retry wrote the 2 MB manifest again, which every coordinator then had to parse | Existing pages are skipped |
| `test_chunk_that_scans_are_missing_is_rebuilt_within_the_grace_period`, 2 of 24 runs without a stall | A write to etcd timed out just after the kill, probably of etcd's leader. The stripe's expired backoff then blocked every demand | The backoff's end is compared; 184 of 184 runs then passed. The test also kills one machine and not two, which could hold both layouts of the tile |
| `test_pause_is_durable_and_resume_builds_the_second_layout`, patched build | A write with an unknown outcome is missing from the leader's totals | It is counted once it takes effect (D36) |
| `test_paused_machines` twice, and a wait for 25 batches once | Artifacts: the injected stalls took two thirds or more of the timeout | None |
| `test_node_that_fails_after_placement_is_replaced` | Artifact: it took the injected SIGSTOP for its failpoint | None |

Most share one mistake: a process took its own stall for a failure of its peer. Reading found it in
more places, none of which failed a test.

| Place | Effect of a stall | Fix |
|---|---|---|
| Node liveness | A coordinator took every node for dead | `RunningClock`, which stops during a stall of its process |
| Voter health | `fidelis wait` could replace healthy voters | `RunningClock` |
| Requests to etcd | They timed out at once, and left the outcome of a write unknown | `RunningClock` |
| `cluster up` | Its delay before the recovery warning had passed | `RunningClock` |
| Silence of an RPC server | Every node looked silent to a scan or a count | The connection checks every 100 ms, and subtracts the delay of a late check. `RunningClock`'s step of 500 ms exceeds the silence limit |
| `withdraw` | A request that ran twice reported "Already withdrawn" | The client reports the scope of its dry run |
| `test_member_with_a_corrupt_database_serves_nothing_wrong_and_is_replaced` | It expected etcd to flush within the 200 ms that it has to stop | It waits for the flush |

The runs came to 3,140 test executions under about 5,300 stalls: 1,846 on the release build, 455 under
ASan, 388 under TSan and 451 on the patched build. Of 31 failures, 6 are the artifacts above, and 10
came from the supervisor's own stale or deleted programs. No sanitizer reported anything.

The six property tests of the codec draw a new seed on each run, except in `.ci/run`. They passed with 113 seeds, and with
10 under ASan. Each fuzzer ran for 200 s on the final codec, ten times as long as in CI.

What remains:

- `test_counts_equal_bcftools` fails if both nodes of a tile are silent for seconds and the client is not.
- Three tests in `test_maintenance.py` fail if the leader changes in both of their two runs.
- The timeout of a client's write, 30 s for most, includes its own stalls.
- Some regression scripts show their bug by a duration, so a stall that long fails them. H69's limit is 10 s per scan; on one core
  its slowest scan took 0.6 s. `test_repeated_part_extends_expiry` has 8 s of slack, and `test_cancelled_arrow_reader_releases_gil` a limit of 5 s.
- The failures of the end date test and the growth test have not recurred ([T7](bugs/T7-intermittent-tests.md)).
- `test_expired_attempt_frees_its_samples_and_cannot_commit` failed once outside these runs, at a load
  of 450, and its message was lost. 160 repetitions of its steps did not fail.

## Stalls that CI caused itself

The second failure came while 32 clang-tidy processes ran beside the ASan tests. `nice` ranks
processes only within a session when the kernel's autogroups are on, as they are there, and it does
nothing for the disk or for memory. Each cluster also allocates and deletes 0.9 GB of etcd logs, on a
disk that is mounted with `discard`. Which of these stalled the servers is not known.

| Option | Result |
|---|---|
| Builds, linters and fuzzers before the tests | Chosen. The overlapped run already used 81% of 32 cores, so it gained little |
| The tests' files on a tmpfs | Chosen, where `/dev/shm` has 32 GiB free. Power cuts are simulated above the file system. `make test` by itself still uses the disk |
| `ionice` for the background targets | Not tried: writeback and journal commits do not carry it |
| Fewer pytest workers | Not chosen: the stall tests ran about 12 workers on 12 cores, and only the 2 MB manifest under TSan failed from that load |

## Time of the serial run

| Stage, seconds | 6f84718, empty ccache | 2b237ad, warm ccache |
|---|---|---|
| Release build and wheel | 132 | 60 |
| Sanitizer builds, linters, fuzzers, installation | 650, in three stages | 208, in two |
| `make test` | 190 | 211 |
| `make test-asan` | 311 | 335 |
| `make test-tsan` | 227 | 256 |
| All | 1,511 | 1,070 |

Both passed. In the first, the ASan and fuzzer builds each waited over 220 s for `row_output.cc`, so they now
run together. That order was not timed with an empty ccache.

## Staying under 30 minutes with 790 tests

With every cluster test under ASan, that stage alone took 11 to 13 minutes.

| Option | Result |
|---|---|
| 16 pytest workers instead of 11 | No faster under ASan, and two tests failed for lack of CPU. Reverted |
| `malloc_context_size=2` without the detection of stack use after return | An idle cluster took 0.90 cores against 0.98. Not kept |
| A fixed list of modules and 4 fault tests for each sanitizer | Chosen. `SANITIZED_TESTS` runs any others |
| clang-tidy 22 | 6.7 s a file against 15 |

The two failures were product faults. `recover-catalog` gave up on silent machines 1.5 s after the first heartbeat, when they
could still be starting, and the status page showed a dead coordinator's error in place of etcd's alarm. Both causes come from reading the code.

| Stage, seconds | An earlier commit, empty ccache, loaded machine | ca17bda, release objects cached |
|---|---|---|
| Release build and wheel | 152 | 49 |
| Sanitizer builds and fuzzers | 400 | 381 |
| Linters and installation | 145 | 140 |
| `make test` | Failed | 361 |
| `make test-asan` | | 227 |
| `make test-tsan` | | 177 |

The sanitizer builds end with about a minute in which only `row_output.cc` compiles. The linters could run beside it.

## One queue, and the regression scripts as tests

The run of 94cd9eca took 2,074 s, about 15 minutes of it in 512 runs of 460 regression scripts, which followed the other suites.

| Measured on a loaded machine | CPU seconds |
|---|---|
| A random sample of 42 script runs, 6 at once on 4 cores; they lasted 39 s on average | 27.5 each |
| Starting a cluster of 7 machines, twice | 5.3 and 7.8 |
| That cluster when idle, per second, about half of it in etcd | 0.5 |
| The release build and wheel, without ccache | 3,110 |

The scripts therefore need about 14,000 CPU seconds, and so 7 minutes of 32 cores in any order. With the build and the 3,230 s of the
first table, which has since grown, `make test` needs over 20,000. That is the README's 3 hours on 2 cores.
`make check` took 110 s on 4 cores with 3 unit test programs at once; the longest, `rpc_test`, took 61 s.

| Option | Result |
|---|---|
| 24 workers on 32 cores | Rejected: 9 of 1,843 tests failed beside other work, and 24,000 of 32,768 thread IDs were in use |
| A kernel session for each worker, and for each server of a `Deployment` | Chosen. With automatic scheduling groups, all of them together had the CPU share of one server of `cluster up`. 7 of those 9 tests used a `Deployment` |
| One queue, longest first, with one worker per 2 cores and ctest beside it | Chosen. A module's tests stay together only if they share its cluster |
| 6 workers on 4 cores | Rejected: 6 tests, most with over 10 machines, timed out or lost etcd's quorum |
| One stage for the builds and linters, and one for both sanitizers' tests, with 7 workers each | Chosen |
| `make test-install` with the paths of `make python` | Chosen. Its clone was outside ccache's base directory |
| One cluster per module for the small tests without faults or withdrawals | Chosen. 72 such runs took 211 s instead of 560 s, once each under different loads |
| Sharing a cluster between tests of withdrawals | Rejected: withdrawn names and pending erasures outlast a test |
| A private network namespace for each stored cluster with fixed ports | Chosen for the moved tests, which waited for each other's lock |
| Sanitizer builds without the benchmark programs | They were already excluded |
| Precompiled headers | Not tried |

A program converted the scripts into 69 modules by subject, and their 27 `common.py` files into the harness: 21,500 lines from 27,200.
Each of the 512 runs is one test, whose verdict became an assertion. Branches for command-line flags that no run passed were removed.
The controls remain, as `FIDELIS_TEST_MODE=control`. `tests/durations.tsv` is from a machine with a load of 150 to 1,100.

| Hazard | Handling |
|---|---|
| Five scripts ran their query inside the success message, which `assert` does not evaluate | A message with a call or an index is evaluated first |
| The Python client's threads stay in the network namespace of their start, so later tests of that worker reached no server | Such tests have `own_process` |
| A child's `ru_maxrss` starts at its parent's, and some tests change signals, limits or affinity | The same |
| On a shared cluster, a refusal for another reason could satisfy a test that accepts refusals | The exit code, stderr and row count of each command were compared with those on a new cluster |

`test_recovery_keeps_node_id_on_its_machine` failed twice for lack of a quorum on overloaded cores, and passed alone on 4 cores.

## Independent check of the move

A model that had not moved the tests compared 05a859a0 with its parent, and found none dropped or weakened.

| Check | Result |
|---|---|
| `bugs.toml` against pytest's collection | All 512 runs are collected, with their variants, expected failures and timeout of 900 s |
| Syntax trees of the 460 scripts and their tests, with renames applied and verdicts in negation normal form | 198 are equal. The differences of the other 262 were read: set-up, messages, inlined defaults and branches that no run took |
| Each definition that a script used from a `common.py`, against the one that its test uses | Names, messages and shared helpers differ, and `delete_etcd_data` |
| `delete_etcd_data` kills twice | 4 of its 6 copies already did. The second pass only finds an etcd member that a coordinator started during the first, so the fault is the same |
| `--allow-reused-names` on a shared cluster | It skips one check of an ingest, that for withdrawn names, which no test with `shares_cluster` examines |
| 10 probes with `own_process` | A kill, an early exit with 0, a failure at exit and a timeout fail the test. Under an xfail mark, so do `TriggerError`, an assertion and a pass |
| A build whose nodes violate an invariant when they stop | 5 of 5 moved tests fail: with their own, a shared and a stored cluster, with `mount_namespace`, and with an xfail mark |
| The other tests of 94cd9eca | All unit tests remain, and the sanitizers' lists are equal. Of 1,140 pytest IDs, 5 changed in earlier commits: 3 digests of the generator, a benchmark's message, and S57's rule |
| `.ci/run` and the Makefile with stub commands | Exit code 0 without a failure, and 1 for each of 14 single failures, a sanitizer report included |

Reverts covered 18 bugs, with one test each. They were not a uniform sample: 15 commits were chosen among those that change only `.cc` files
in `src/` and still revert, so as to cover each mechanism, and L14 and W80 were reverted by hand. All 18 tests pass without the reverts.

| Mechanism | Failed by its own assertion |
|---|---|
| `shares_cluster` | D26, L14, W80, W87 |
| `own_process` | M15, M16 |
| `mount_namespace` | S30, L35 |
| Variants | L43, S57 |
| Stored clusters | D40, W85, L52, W63 |
| Others | D25, L39, S40, S55 |

L35, L52 and W63 passed at first, as did their former scripts on the same build, because other code also prevents those bugs. Their tests failed
once both checks of a mounted copy were removed, a recovery always preferred an erased version, and no earlier batch was recounted.

Six tests were too weak regardless of the move. The three C++ lookup tests accepted a failed scan, and those of D33 and D34 any genotypes;
they now assert their results. W103's xfail mark accepted any error.

## With 2,200 tests

A run of 5021dde5 took 1,879 s, beside two other test clusters and with most objects in ccache: 141 s for the builds and linters, 1,236 s for
`make test`, and 501 s for the sanitizers. The target of 20 minutes is missed. Five tests take over 270 s each, so more cores alone would not halve it.

`test_dead_disks.py` once found its port taken, beside a benchmark. The probable cause is a benchmark store: it is renamed between cases, which frees its
reserved ports, and its copies still use them.
