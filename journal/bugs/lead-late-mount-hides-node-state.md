# Lead: a late mount hides a node's fence, tombstones and access list

**Confirmed by reading, and fixed.** When its disk was mounted over a running node, only the chunks moved. Whatever else the node had accepted on the bare mount point stayed hidden, so it returned as if from an old disk.
The protocol tolerates 3 of those, but one power cut can do this to every host.

`merge_hidden_directory` now also takes over the higher fence, the catalog records, the tombstones and aborts, and the revocations. `test_mounts_may_change_between_starts` starts such a node without any
coordinator, and finds the event records, the tombstones and a revocation on its disk. `RecordStore.MergeKeepsTheHigherFenceAndAllRecords` covers the fence.
