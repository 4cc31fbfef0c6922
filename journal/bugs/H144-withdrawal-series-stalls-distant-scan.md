# H144: a series of withdrawals stalled a distant client's scan

- **Found by** a model that tested the part `known`. It is the rest of [H39](H39-withdrawal-series-fails-unrelated-scans.md).
- **Symptom.** With 500 ms per packet to the coordinator, a query of unaffected samples took 4 s alone, and outlasted a series of withdrawals of 50 or 80 s.
- **Cause.** A client fetched the stripe's new record and checked its snapshot. The node then refused its grant, so it renewed that and checked again. After those
  3.5 round trips the next erasure had replaced the version.
- **Fix.** The record's reply has checked the snapshot, which is all that the first refusal is for. So for 5 s after a new version, reads count their grant as renewed.
  A node still refuses one that covers a sample which was withdrawn since. The script's query took 24 s during the series, in one run.
- **Second cause.** Following a rewrite takes at least 1.5 round trips, which had to fit into the erasure interval of 5 s. With round trips of 2.8 and 4 s, a scan of 6 and 12 s
  outlasted a series of 80 s.
- **Second fix.** A read that has followed a stripe to a new version, and finds that replaced too, sends the time that this took with its next request for the record. The coordinator
  passes it to the leader, which leaves 5 times as long between the erasures of each stripe of that batch, at most 60 s, for two such intervals.
- **Options.** Serving the next version in the refusal would make a node's answer replace a coordinator's record, with its digest and index size. An interval that grows in every series would
  delay erasures that no scan follows. A factor of 3 for one interval let each stripe of a scan miss twice: 66 s with round trips of 3.6 s, of which planning took 30 s.
- **Measured,** once each on a loaded host, during an endless series: 55 s with round trips of 3.6 s, and 175 s through the former test's proxy. The bug's script took 27 s, against 3 s without a series.
- **Cost.** A scan may notice a withdrawal from cells that it has already read up to 5 s later. Any reader can make a stripe's next erasure wait until 60 s after its previous one,
  also during a `wait`. A first erasure is not delayed. One request and one field are new.

**Regression tests.** The second replaces one whose proxy delayed packets in turn, which made a call take up to 12 s instead of the stated 4 s.

- `tests/cluster/test_withdrawal_load.py::test_distant_scan_follows_a_series_of_erasures`
- `tests/cluster/test_withdrawal_load.py::test_distant_scan_extends_the_erasure_interval`
