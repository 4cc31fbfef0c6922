# H51: one returning machine with a slow disk failed every acknowledgment

**Found by** a model that checked a record of requests under faults.

**Symptom.** One of 7 machines lacked 150 records and took 200 ms for a write. `withdraw` failed after 30 s.

**Cause.** Each acknowledgment first brought every earlier record to 7 machines, one at a time, although each was on 6.

**Fix.** It first writes, in order, the last record and each one that is on fewer than 4 machines of the machine list. The others
survive 3 losses already, and a restarted catalog finds them. It adds their copies for 0.5 s, newest first, and the maintenance
leader's audit adds the rest. Parallel writes were not tried, since the time would still grow with the number of events.

**Tests.** The regression test below, where `withdraw` now took 1.5 s (one run);
`RecordPlacementTest.TopUpTimeoutSkipsOnlyEarlierRecordsOnFourListedMachines`.

**Cost.** An acknowledgment no longer implies 7 copies of earlier records; `fidelis wait` does.

**Regression tests.**

- `tests/fault/test_slow_disk_maintenance.py::test_acknowledgments_beside_slow_disk`
