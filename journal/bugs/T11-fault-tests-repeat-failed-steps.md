# T11: fault tests repeated failed steps

Status: fixed.

- **Found by** a model that read the tests' history.
- **Symptom.** Tests repeated a failed step for 30 to 300 s, which would have hidden a step that succeeds only at times.

| Repeated step | Why it failed | Fix |
|---|---|---|
| `view` after a restart beside broken links, in 6 tests | The system. Each faulty voter delays the start by about 15 s, and a scan failed after 30 s. With two broken links it took 25 to 31 s in 16 runs | A coordinator that has never heard of a leader, but sees enough logs, answers a scan with `kBusy` for up to 60 s. One `view` must succeed |
| A query, until it read no tile or made no hedged read, in 9 modules | The tests. A node that is silent for 250 ms is rightly avoided, so their statistics depended on timing | `FIDELIS_DISABLE_FAILOVER` makes the client wait. The first query must have the statistics |
| `view --layout position` in `test_part_faults.py` | The test. A commit does not await the second layout, and a forced layout fails without it | It awaits that layout before the commit, and no scan may fail. A third of the scans force no layout |
| `wait` in `test_record_quorum.py` | The system: a node counted as writable without a successful write (W171) | One `wait` must name the remedy |

The rack test forces layouts again, like the other scenarios.

- **Rejected options:**
  - Shorter timeouts for a voter that yields. Three in turn would still come near 30 s, and a slow member would yield needlessly.
  - Keeping a silent node's sparse chunk for seconds. Each user would pay for a paused node, and a longer stall would still fail the tests.
  - Accepting tiles whenever the client reports a slow read. A client that always reports one would pass.
- **Cost.** If etcd cannot elect a leader although enough voters have their logs, a scan in the first minute fails after up to 90 s instead of 30 s.
  These tests no longer show that a default client on an idle cluster hedges nothing. They never could; `failover_simulation_test.cc` checks that with a simulated clock.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_scan_waits_for_a_slow_start`
- `tests/docs/test_suite_strictness.py::test_fault_tests_repeat_no_failed_step`
