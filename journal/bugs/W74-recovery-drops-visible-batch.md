# W74: a recovery dropped a batch that scans had returned

Status: fixed.

- **Found by** `test_step_finishes_during_partial_faults[recover_lost_catalog]` with `FIDELIS_FAULT_SEED=2`, which a model ran.
- **Symptom.** Scans returned a batch whose ingest was not yet acknowledged. After a power cut, the loss of all etcd data and
  `admin recover-catalog`, later scans lacked it. The same held for withdrawals, freezes and gene imports, and with full disks
  for any length of time.
- **Cause.** An event was visible from its etcd transaction on, but a recovery reads only the records, which are written afterwards.
- **Fix** (`catalog/pending_events.h`). The event's transaction also stores the values that it replaces, and readers get those. Once
  the records exist, a second transaction publishes the event by deleting them. So visibility is decided in etcd, and the revision
  votes keep it monotonic. Five things follow:
  - the manifest and stripes of a withdrawn batch, and a replaced annotation, are deleted by the publication;
  - an erasure waits for it;
  - a grant has a revision before the first pending event, or nodes would accept it after the withdrawal;
  - a commit publishes the pending batches that its client must compare;
  - a restarted catalog publishes each pending event that has a record, because a copy of etcd could otherwise hide an acknowledged one.
- **Options,** rejected without being built:

  | Option | Why not |
  |---|---|
  | The reader writes the records | With fewer than 4 writable machines it must fail the scan, or show the event without them |
  | The reader counts the copies | The count changes as machines fail and return, so a shown event could be hidden again |
  | Keep the previous snapshot in memory | A restarted coordinator has none, and its chunk locations and grant keys grow stale |
  | Write the records before the transaction | Its guards must then hold in between. With full disks that blocks every catalog write, also those that free space |

- **Tests.** `test_visible_batch_stays_visible`, and `tests/fault/test_pending_events.py`, which fills every node's disk. Three of
  its four tests fail without the fix; the one with a copy of etcd guards against a fault of the fix itself.
- **Cost.** One more etcd transaction and one more round of votes for each such event. A change whose command was interrupted becomes visible
  with the maintenance leader's next audit, and not while fewer than 4 machines are writable. These are the medians of 15 small commands
  in ms, in 3 alternating runs on 7 local machines at a load average of about 60, with every row checked. The data was in RAM, so they
  exclude the added `fsync` of etcd. The later build also has other fixes.

  | | Before | After |
  |---|---|---|
  | `ingest` | 137, 119, 183 | 136, 161, 172 |
  | `view` | 26, 25, 28 | 24, 28, 27 |
  | `withdraw` | 56, 48, 69 | 55, 70, 72 |

- **Not pending.** A revocation applies at once, which is the safe side, and a user gets no certificate before the records exist.
  A restarted or recovered catalog tries to complete the records of an event that has any, but shows it even if they stay fewer than 4.

**Regression tests.**

- `tests/fault/test_recovery_durability.py::test_visible_batch_stays_visible`
