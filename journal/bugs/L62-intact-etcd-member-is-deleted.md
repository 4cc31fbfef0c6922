# L62: A voter behind a one-way partition deleted its intact etcd data

Status: fixed.

- **Found by** a model that partitioned a rack in one direction. It saw the deletion once, and kept no logs.
- **Cause.** The voter check took 10 unanswered reads for a damaged database. [H83](H83-broken-link-discards-healthy-voter.md) exempted only a member that reports
  no leader. A voter that accepts no connection still gets the other voters' answers on its own connections, and can fail its own reads
  without that report. Its data was deleted at the rejoin, and until then it did not count for a start without a quorum.
- **Effect.** No acknowledged key was lost in the experiment, since the rejoin's barrier precedes the deletion. But one partition
  left 5 copies of 7.

| Experiment, with 3 voters and the former program | Result |
|---|---|
| 7 machines, incoming connections dropped for 100 s | No member stopped. The first guess lacked a reason to repeat the check |
| 8 machines, so that a standby replaces one of the 3 | Both others deleted their data |
| The same with outgoing connections dropped, for 60 s | The observed member had no leader, and kept running |

**Fix.** A deletion needs a failed checksum, content that differs from 4 verified voters', an unreadable or foreign log, or the
member's removal. An unresponsive member is restarted with its data. If that does not help, the data is moved aside and copied again.
Data that was moved aside is now deleted only once the coordinator serves from the copy; the copy's first entry used to suffice.

Reading found three more deletions without evidence. They are fixed too, but were not reproduced:

| Path | Now |
|---|---|
| The third exit of etcd in a coordinator's lifetime, such as by the OOM killer | The data is moved aside |
| The watch ends between the check's last read and its comparison, so that every digest seems to differ | The check fails without a verdict |
| A compaction during a long load counts as corruption | It does only if the latest revision is unreadable too |

**Regression tests.**

- `tests/fault/test_voter_replacement.py::test_one_way_partition_deletes_no_intact_member`
