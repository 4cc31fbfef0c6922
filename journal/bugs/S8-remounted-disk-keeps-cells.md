# S8: A remounted disk kept withdrawn cells

**Found by** a model that tested storage.

**How it showed.** A running node's disk was unmounted for one `status` call. After later withdrawals the erasure was complete, and the former chunk files were still on that disk.

**Cause.** The node forgot each file that it did not find, listed its directory only at the start, and never checked that the path still led to that directory.

**Fix.** The node compares the path with the directory that it has open. While they differ it refuses inventories, writes, deletions and record listings, so it counts as down and keeps the erasure pending.
Each inventory request lists the directory, so a file that returns is listed again.

**Tests.** `test_remounted_disk_is_erased`, `test_node_without_its_directory_keeps_the_erasure_pending`, `StorageNodeTest.InventoryListsAFileThatReturns`.

**Cost.** One listing per inventory request, where an unchanged directory took one `stat`, and a changed one a lookup per chunk.

**Later fix.** A model that tested the fix found that a disk that is replaced under a running node stayed unused. A node whose directory was deleted now restarts on an empty one (`test_disk_is_replaced_under_running_node`).
After a lazy unmount the former disk may return, so the operator must restart the node, and the procedure now says so.

**Regression tests.**

- `tests/fault/test_unmounted_disks.py::test_disk_is_replaced_under_running_node`
- `tests/fault/test_unmounted_disks.py::test_remounted_disk_is_erased`
