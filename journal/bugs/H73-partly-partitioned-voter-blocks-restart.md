# H73: One voter with a single working link blocks a cold start

Status: fixed.

- **Found by** the model that tested the part `restarts`, which also gave the cause. The fix of H56 was incomplete.
- **How it showed.** After all 7 machines restart, a voter with one of the 4 longest logs reaches only the voter with the
  fifth. Only 3 etcd members ran, and no scan succeeded, although the other 6 machines were fully linked.
- **Cause.** The voter sees too few logs to start, but `decide_start` on its one peer counted it as preceding, and the others
  counted that peer.
- **Fix.** A member without a leader reports whose logs it reaches. A stopped member that sees too few logs for 10 s, while a peer
  sees a quorum without it, reports no data, and so counts as absent. The start order is unchanged. With 3 faults, the 4 healthy
  members see each other, so only a faulty one can yield.
- **Rejected.** A flag "cannot start" on every member that sees too few logs. The first 3 healthy machines to boot would set it, and the
  other 4 could start before it is cleared, so that one old disk among them loses a key.
- **Test.** `test_start_beside_partly_partitioned_voter`: a scan succeeded after 20 s. With `--one-way`, the one link
  carries only the peer's calls: after 14 s, and not in 80 s without the fix.
- **Cost.** One field in a report. The member that yields copies its data again.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_start_beside_partly_partitioned_voter`
