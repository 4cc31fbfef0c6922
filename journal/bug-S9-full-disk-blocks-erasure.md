# S9: One full disk blocked an erasure everywhere

Status: open.

**Found by** a model that tested storage.

**How it showed.** With 1 of 10 disks full or read-only, `wait` timed out, and up to 9 healthy machines kept withdrawn cells.

**Cause.** Each new primary had to go to the node of the old one.

**Fix.** The planner first moves a primary off a node that cannot store its new version, with an ordinary transfer. `erasure.pending_machines` names the machines that still hold old chunks, as a read-only one does.

**Options.** Choosing targets within the erasure would save one copy, but needs a second placement path.

**Test.** `tests/regression/storage/full_disk_blocks_erasure.py`.

**Cost.** One move for each such primary of an affected batch.

**What remains.** A read-only disk refuses its deletions, so `wait` and `admin drain` do not return until its node is stopped (`storage/failed_disk_blocks_wait_and_drain.py --read-only` shows the drain).
The manual has always said that of `wait`. No fix has been tried: counting that node as down would discard readable copies, and let a drain succeed with chunks on a running machine.
