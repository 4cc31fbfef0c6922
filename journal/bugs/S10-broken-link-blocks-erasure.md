# S10: One broken link blocked an erasure

**Found by** a model that tested storage.

**How it showed.** With one link between two of 10 live nodes cut, the erasure failed 9 times in 75 s, and 6 to 8 other machines kept withdrawn cells.

**Cause.** The erasure always ran on the node of the stripe's first slot.

**Fix.** It runs on the stripe's machine with the fewest recent failures. The worker also reports which node it could not write to, and that node's primary moves elsewhere first.
Otherwise a node that only the leader reaches would fail every worker in turn.

**Tests.** `test_erasure_beside_partitioned_node`, `RepairScheduler.ErasureChangesItsWorkerAndMovesAChunkThatItCannotRewrite`.

**Cost.** One failed write moves that machine's primaries of the stripes that are erased during its exclusion.

**Regression tests.**

- `tests/fault/test_erasure_progress.py::test_erasure_beside_three_faulty_machines`
- `tests/fault/test_erasure_progress.py::test_erasure_beside_partitioned_node`
