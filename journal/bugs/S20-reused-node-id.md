# S20: A reused node ID hid withdrawn cells

**Found by** a model that tested disks.

**How it showed.** An older set-up directory gave a new node the ID of a running one. On one machine the two registered in turn, and after a catalog recovery a new host took the ID. Erasures were complete with chunk files on the displaced node.

**Cause.** The registry compared only the machine, and an empty catalog took the latest heartbeat.

**Fix.** A heartbeat must keep the registered machine, and the address or the disk. Until a catalog is recovered, the contender with more chunk bytes has the ID. Refusals are logged, and a refused node that holds chunks keeps the erasure pending while it runs.

**Options.** IDs derived from the host's name would prevent the reuse, but not in existing deployments, and would enlarge every stripe record.

**Tests.** `test_reused_node_id_disturbs_no_data` and `test_recovery_keeps_node_id_on_its_machine`, `NodeRegistryTest.UnregisteredIdBelongsToTheNodeWithChunks`.

**Cost.** A node cannot change its address and its disk in one restart.

**Regression tests.**

- `tests/fault/test_machine_lists.py::test_recovery_keeps_node_id_on_its_machine`
- `tests/fault/test_machine_lists.py::test_reused_node_id_disturbs_no_data`
