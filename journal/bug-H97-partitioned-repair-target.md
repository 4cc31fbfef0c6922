# H97: a partly partitioned leader whose only repair target reaches no source blocks the commit

Status: open.

- **Found by** a model, as a variant of [H88](bug-H88-leader-without-repair-target.md).
- **Symptom.** Of 7 machines, one was dead, one could call no other node, and the maintenance leader could not call 2 others.
  `--commit` failed after 240 s with "awaits repair before its commit", in the only run. With another leader, it took 41 s.
- **Cause** (from reading). The election counts the machines that the leader cannot call, and those that report an unwritable disk. A target
  that answers and is writable, but whose transfers fail, is in neither count. The leader misses only 3 machines, so it stays.
- **Avoiding it.** Repair one of the links, or stop the leader's coordinator, and repeat the command (not run). The commit is not acknowledged, so no saved batch is lost.
- **Options.** None was built, because too little time remained to test a change of the election. The leader's probe response could count the reachable
  machines that `MachineExclusions` excludes, and a follower could subtract them from its threshold, as for H88. Exclusions expire and restart
  with each leader, so that needs a test that elections end.
- **Test.** `core/partitioned_repair_target_blocks_commit.py` exits with 1, and with `--control` with 0.
