# T4: The overload test could not show H30

Status: fixed.

- **Found by** a model that reviewed the tests.
- **Symptom.** `test_overloaded_coordinators_fail_no_scan` passed on code whose overload benchmark failed scans.
- **Cause.** Its 720 sessions for 2 s never delayed a majority of the voters by 250 ms.
- **Fix.** That test is unchanged. `test_scan_finishes_although_every_quorum_is_late` and
  `test_overloaded_servers_fail_no_scan[servers=coordinator]` produce the delay, and fail without
  [H30's fix](H30-starved-coordinators-fail-scans.md).
