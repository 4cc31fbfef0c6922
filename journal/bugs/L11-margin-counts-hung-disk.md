# L11: `wait` and the margin count a hung disk

- **Found by** a model that tested the part `storage`.
- **Symptom.** After a disk had completed nothing for 125 s, `wait` exited with 0 and the margin was 3. After 3 losses, a scan did not finish.
- **Cause.** A node answered inventory requests from RAM, and its heartbeats needed no disk.
- **Fix.** [The detection of hung disks](../hung-disks.md). A node also reads a page from the device before it reports its inventory,
  so `wait` does not succeed in the 10 s before the detection, and every 2 s, so that an idle disk is repaired too.
- **Tests.** `test_margin_excludes_hung_disk`, and `test_wait_replaces_the_chunks_of_an_idle_disk_that_has_just_hung`, which fails on 727122b.
- **Cost.** The probe's reads. In the seconds before the detection, `status` still shows the former margin, but is not settled.
- **Options.** A new read for every inventory would keep `wait` from ever returning on a disk with over 2 s per read, the leader's
  limit for a refresh. So a slow read stays valid for twice its duration.
- **Later fixes.** A model that tested the fix found two ways to lose data after `wait`.
  - That rule let one stall of 20 s hide a hang for the next 40 s. It now takes two slow reads in a row, and the shorter one counts (`test_wait_excludes_disk_that_hangs_again`).
  - A stall of 15 s failed the node's part of a scrub, and the pass counted as complete. A pass now retries a stalled node or stripe for 120 s (`test_scrub_survives_brief_stall`).
    Nodes that it still skips are stored with the scrub clock, and scrubbed when they return (`test_node_that_a_scrub_skipped_is_scrubbed_under_the_next_leader`).
    Failing the command instead would fail every scrub of a cluster with a retired machine.

**Regression tests.**

- `tests/fault/test_slow_disk_maintenance.py::test_scrub_survives_brief_stall`
- `tests/fault/test_slow_disk_maintenance.py::test_margin_excludes_hung_disk`
- `tests/fault/test_slow_disk_maintenance.py::test_wait_excludes_disk_that_hangs_again`
