# H73: One voter with a single working link blocks a cold start

Status: open.

- **Found by** the model that tested the part `restarts`, which also gave the cause and the option. The fix of H56 is incomplete.
- **How it shows.** After all 7 machines restart, a voter with one of the 4 longest logs reaches only the voter with the
  fifth. Only 3 etcd members run, and no scan succeeds, although the other 6 machines are fully linked.
- **Cause.** The voter sees too few logs to start, but `decide_start` on its one peer counts it as preceding, and the others
  count that peer.
- **Test.** `restarts/partly_partitioned_voter_blocks_restart.py`. With a full partition (`--control`) the cluster starts.
- **What remains.** No fix was tried, because the start order protects the longest log. One option is a report flag
  "cannot start", whose members `decide_start` leaves out of `preceding_count`.
