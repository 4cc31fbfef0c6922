# S9: One full disk blocked an erasure everywhere

**Found by** a model that tested storage.

**How it showed.** With 1 of 10 disks full or read-only, `wait` timed out, and up to 9 healthy machines kept withdrawn cells.

**Cause.** Each new primary had to go to the node of the old one.

**Fix.** The planner first moves a primary off a node that cannot store its new version, with an ordinary transfer. `erasure.pending_machines` names the machines that still hold old chunks, as a read-only one does.

**Options.** Choosing targets within the erasure would save one copy, but needs a second placement path.

**Test.** `test_erasure_beside_full_disk`.

**Cost.** One move for each such primary of an affected batch.

**A read-only disk** refuses its deletions, so `wait` and `admin drain` never returned (`test_wait_and_drain_end_beside_failed_disk[read-only]`). Its node now reports that until a probe file can be deleted again.
Meanwhile its chunks count, and no deletion there is due or tried. `wait` succeeds if only surplus copies remain. It exits with 1 and names the machine if withdrawn cells do, and so does the drain of a machine that keeps any chunk.
Counting the node as down would have discarded readable copies, and let a drain succeed with chunks on a running machine. Test: `test_wait_and_drain_end_beside_read_only_disk`, on a real read-only mount.

**Regression tests.**

- `tests/fault/test_erasure_progress.py::test_erasure_beside_three_faulty_machines`
- `tests/fault/test_erasure_progress.py::test_erasure_beside_full_disk`
- `tests/fault/test_failed_disks.py::test_wait_and_drain_end_beside_failed_disk`
- `tests/fault/test_failed_disks.py::test_wait_and_drain_end_beside_read_only_disk`
