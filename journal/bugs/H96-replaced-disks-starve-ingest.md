# H96: after disk replacements, one silent node failed ingests

Status: fixed.

- **Found by** a model, with a random load on real processes.
- **Symptom.** A stripe had 4 or more chunks on disks that were replaced after its commit. One of those nodes answered no call while
  its heartbeats arrived. Concurrent ingests timed out with "the catalog is busy with other changes".
- **Cause.** `check_replaced_disks` cached its result only if every node had answered. Each attempt of a transaction waited 4 s between
  its snapshot and its compare-and-swap, and lost to any other writer.
- **Fix.** The result is also cached if every batch is readable without the silent nodes' chunks, since no answer could then change it.
- **Rejected.** One check per request, before the retry loop, would still delay every request by 4 s.
- **Test.** `test_ingest_after_disk_replacements`, with and without `--freezes`.
- **Cost.** None. The check still repeats while a stripe has more than 3 slots that are lost or on silent nodes.

**Regression tests.**

- `tests/fault/test_ingest_availability.py::test_ingest_after_disk_replacements`
