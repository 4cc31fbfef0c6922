# L98: machines that return after an erasure without spare machines do not restore the margin

Status: open.

- **Found by** a model that tested the fix of [S78](S78-erasure-waits-after-drains.md), whose stated cost it is. No release has it.
- **Symptom.** 3 of 10 machines are drained. 3 others are down for longer than the grace period during an erasure, and return with intact disks. The margin is then 0 or 1 until the repair ends,
  and 3 without the withdrawal. Destroying 2 other disks in that time lost 13 to 15 chunks of other samples; with `--position-fields`, one disk sufficed. `status` and `check-stop` report the true margin.
- **Cause.** No machine is free for the absent primaries, so the new version has only k of them. The live machines then delete the former version, without which the absent ones' chunks rebuild nothing.
- **Workaround.** Cancel a drain or add machines before the grace period ends, so that the erasure omits nothing. After the machines return, run `fidelis wait` before any other maintenance.
- **Options.** None has been built.

  | Option | Assessment |
  |---|---|
  | Keeping the former version until the machines return | That is S78: a dead machine keeps the withdrawn cells on all live ones |
  | Two primaries on one live machine | With 4 live machines of 7, losing 2 of them still takes up to 4 chunks |
  | Using the drained machines | They may be switched off at any time |
  | Whole copies of each rewritten stripe on the live machines until the repair | It would keep the margin, and needs a new kind of chunk location |

**Test, expected to fail.**

- `tests/fault/test_erasure_progress.py::test_machines_that_return_after_an_erasure_restore_the_margin`
