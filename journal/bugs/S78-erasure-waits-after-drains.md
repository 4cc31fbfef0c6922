# S78: after drains, one dead machine stops the erasure on the live ones

Status: fixed.

- **Found by** a model, which saw that [S39](S39-erasure-without-spare-machine.md) had been closed by a command for the operator.
- **Symptom.** With 3 of 10 machines drained and 1 down, all live machines kept the withdrawn cells.
- **Cause.** A stripe was rewritten, and its former version deleted, only with all its primaries, and the missing one had no machine to go to.
- **Fix.** If no machine is free for up to 3 absent primaries, the erasure omits them. It first gives their nodes the grace period, whatever the margin, unless an admin runs `wait`. The new version has no location for
  them, and a repair builds them when a machine is free. A secondary whose primary is omitted is decoded from the new parity. `ChunkDeleter` then requires the other primaries, and deletes only replaced versions.
- **Cost.** The absent machines' chunks of the former version no longer count when they return, so the margin rises only with the repair. S39 had rejected the option for that reason.
  With over 3 primaries absent the new version would be unreadable, so the erasure still waits, and `status` says so.

**Regression tests.**

- `tests/fault/test_erasure_progress.py::test_erasure_without_spare_machine`
