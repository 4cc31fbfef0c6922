# H129: a hung `stat` blocks an ingest

Status: fixed.

- **Found by** a model that tested the part `known`.
- **Symptom.** `stat` and `statvfs` hung on 1 of 10 machines. An ingest had not ended after 90 s, although `status` listed the machine as down.
- **Cause.** The disk watchdog did not time those calls, so the node kept a write open.
- **Fix.** A node times each `stat`, `fstat` and `statvfs` of its data directory as a kind of its own, and also the deletion of an unfinished file. The script's ingest then took 12 s.
- **Rejected.** Counting them as lookups: the completed `open` calls would delay the stall to 40 s.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_ingest_continues_beside_a_machine_whose_stat_hangs`
