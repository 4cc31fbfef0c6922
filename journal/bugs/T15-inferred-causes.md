# T15: the causes of intermittent failures were only inferred

Status: fixed.

- **Found by** a model that read the journal.
- **Symptom.** Two tests failed once each, and the fixes rested on inference (H108, H109). That of H108 had no test, and the failed step was repeated instead.
- **Cause.** A failed run deleted the servers' logs with its temporary directory.
- **Fix.** The report of a failed test has its servers' last 200 log lines. Those of the two failures cannot be recovered, so it stays unknown which cause
  each had. Every cause that was proposed is now excluded by a test that forces it:

| Failure | Possible cause | Excluded by |
|---|---|---|
| `test_batch_is_all_or_nothing_and_equals_one_ingest[pause]` | A new leader began the grace period again (H108) | A unit test, which fails without that fix |
| | The second layout lagged at the commit | The test awaits it, and repeats no scan |
| `test_delayed_copy_of_a_recovery_changes_nothing` | A leader without published member IDs (H109) | A test that forces that order, and hung without the fix |

The first test passed 16 of 16 runs at a load average of about 250. So did 8 of `test_leadership_avoids_faulty_voters` (H100), whose ingest took 5 to 10 s of its 30.

**Regression tests.**

- `InventoryPoller.FirstPollCountsTheGracePeriodFromTheLastHeartbeat`
- `tests/fault/test_part_faults.py::test_batch_is_all_or_nothing_and_equals_one_ingest`
- `tests/cluster/test_catalog_recovery.py::test_recovery_survives_a_leader_that_has_published_no_member_ids`
