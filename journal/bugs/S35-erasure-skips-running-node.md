# S35: an erasure is complete while a running, drained machine has the cells

Status: fixed.

- **Found by** a model, from a lead of the model that tested the part `ledger`.
- **Symptom.** Only the maintenance leader could not call one machine's node. After its drain and a withdrawal, `status` reported the
  erasure as complete, while that node ran with 6 chunk files.
- **Cause.** `NodeInventory::is_retired` took each drained and unreachable node for one that is switched off.
- **Fix.** A node whose heartbeats arrive is retired only if its last inventory was empty. Otherwise the erasure stays pending and names
  its machine. `admin drain` also says when the machine counts as down, since its disks must then be destroyed.
- **Test.** `test_erasure_covers_drained_node`.
- **Cost.** A killed node's heartbeats stay valid for `node_timeout_seconds`. In a store with a withdrawal, `wait` and `drain` therefore
  wait until those of a drained, unreachable node have expired or have continued for 5 s.
- **Options.** The drain could exit with 1. But it is the remedy for a machine with a broken link, and no data depends on that machine
  afterwards.

**Regression tests.**

- `tests/fault/test_erasure_completeness.py::test_erasure_covers_drained_node`
