# H88: a maintenance leader with 2 broken links blocks the commit

Status: fixed.

- **Found by** a model that tested the part `ledger`.
- **Symptom.** Of 7 machines, one was dead, one had a full disk, and the leader could not call 2 others. `--commit` failed after 240 s.
- **Cause.** A leader was replaced only if it missed more than 3 machines, although a full disk also takes a repair target away.
- **Fix.** A follower also applies a second threshold: 3, minus the machines without a writable node, plus the retired ones, which
  every coordinator misses. It replaces a leader above that threshold if it is not above it itself.
- **Test.** `test_commit_with_partly_partitioned_leader`.
- **Cost.** With full disks, fewer broken links cause an election. A successor always misses fewer machines, so elections end.
- **Options.** Counting unwritable machines as unreachable was rejected by reading: with 4 full disks, it would keep a leader that
  reaches none of 7 machines.

**Regression tests.**

- `tests/fault/test_commit_availability.py::test_commit_with_partly_partitioned_leader`
