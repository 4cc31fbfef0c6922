# H144: a series of withdrawals stalled a distant client's scan

Status: open.

- **Found by** a model that tested the part `known`. It is the rest of [H39](H39-withdrawal-series-fails-unrelated-scans.md).
- **Symptom.** With 500 ms per packet to the coordinator, a query of unaffected samples took 4 s alone, and outlasted a series of withdrawals of 50 or 80 s.
- **Cause.** A client fetched the stripe's new record and checked its snapshot. The node then refused its grant, so it renewed that and checked again. After those
  3.5 round trips the next erasure had replaced the version.
- **Fix.** The record's reply has checked the snapshot, which is all that the first refusal is for. So for 5 s after a new version, reads count their grant as renewed.
  A node still refuses one that covers a sample which was withdrawn since. The script's query took 24 s during the series, in one run.
- **Options.** Serving the next version in the refusal would make a node's answer replace a coordinator's record, with its digest and index size. A longer interval would
  delay the erasures.
- **Cost.** A scan may notice a withdrawal from cells that it has already read up to 5 s later.
- **What remains.** Following a rewrite takes at least 1.5 round trips, which must fit into the erasure interval of 5 s. With round trips of 2.8 and 4 s, a scan of 6 and 12 s
  outlasted a series of 80 s, and then succeeded; one run each, on a loaded host. Neither option above was built.

**Tests.** The second is expected to fail.

- `tests/cluster/test_withdrawal_load.py::test_distant_scan_follows_a_series_of_erasures`
- `tests/cluster/test_withdrawal_load.py::test_scan_with_a_round_trip_of_four_seconds_follows_a_series`
