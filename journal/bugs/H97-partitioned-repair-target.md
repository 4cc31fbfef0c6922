# H97: a partly partitioned leader whose only repair target reaches no source blocks the commit

Status: fixed.

- **Found by** a model, as a variant of [H88](H88-leader-without-repair-target.md).
- **Symptom.** Of 7 machines, one was dead, one could call no other node, and the maintenance leader could not call 2 others.
  `--commit` failed after 240 s with "awaits repair before its commit". With another leader, it took 41 s.
- **Cause.** The election counted the machines that the leader cannot call, and those that report an unwritable disk. A target
  that answers and is writable, but whose transfers fail, was in neither count. The leader missed only 3 machines, so it stayed.
- **Fix.** The leader's probe response also counts the reachable machines that `MachineExclusions` excludes, and has a checksum of the
  unreachable ones' names. If both counts together exceed H88's threshold, a follower takes over that misses fewer machines, or as many but
  not the same.
- **A later change.** A target's success with another stripe ended its exclusion, and restarted the followers' delay of 8 s. So the
  second test kept its leader for up to 83 s. A follower now counts an exclusion for 15 s after the leader last reported it.
- **Why elections end.** The earlier rules for reachability lower the leader's count of unreachable machines, and this one never raises it. A former
  leader does not apply it until no leader has reported an exclusion for 5 minutes, so lasting failures elect each process at most once.
  Coordinators that miss the same machines never replace each other. A successful transfer ends its target's exclusion.
- **Tests.** In `core/`:
  - `test_commit_with_partitioned_repair_target`, whose commit now took 28 to 37 s in 4 runs.
  - `test_commit_with_unreachable_repair_source`, where every coordinator misses 3 machines. The commit failed after 240 s,
    and now took 60 to 102 s in 4 runs.
  - `test_failing_transfers_end_elections`, where no leader can repair. It saw 5 elections in 189 s and none in the next 120 s.
    With the cooldown set to 0, it fails at the sixth. `--control` saw none.
- **Cost.** While the leader is above the threshold, each follower calls one node per machine every 2 s. If broken links differ between
  voters and no leader can repair, each voter is elected once, which cancels the running transfers. A coordinator that led in the 5 minutes
  before the failures is no candidate under this rule while they last. `ProbeLeaderResponse` has 2 new fields.
- **Options.**
  - Subtracting the exclusions from the threshold, or requiring a strictly lower count, needs no cooldown, but cannot fix the second script (by reading).
  - The first test of termination let each machine call its own node and the next. Some transfers succeeded there, so it passed without the cooldown too.

**Regression tests.**

- `tests/fault/test_commit_availability.py::test_commit_with_unreachable_repair_source`
- `tests/fault/test_commit_availability.py::test_commit_with_partitioned_repair_target`
- `tests/fault/test_maintenance_partitions.py::test_failing_transfers_end_elections`
