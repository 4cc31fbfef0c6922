# S19: A late mount kept withdrawn cells

**Found by** a model that tested disks.

**How it showed.** A node started on its bare mount point, and its disk was mounted later. A later erasure was complete with chunk files on the disk and below the mount point.

**Cause.** As in S8. Also, no later process can reach the files below a mount.

**Fix.** When its own disk appears at the path, the node stops, moves the hidden chunks onto the disk through its open descriptor, and restarts there. Under any other mount it counts as down.
A node also refuses to start below an unmounted entry of `/etc/fstab`.

**Options.** Deleting the hidden chunks could lose a batch. Moving them onto any mount would lose them with a temporary one.

**Tests.** `test_late_mount_keeps_no_withdrawn_chunks`, `test_node_without_its_directory_keeps_the_erasure_pending`, `MountCheck`.

**Cost.** Two `stat` calls a second.

**Later fixes.** A model that tested the fix found two gaps.

- The move needed space for two generations of every chunk, so a node with a 70% full disk stayed down. It now deletes the earlier generation after each copy (`test_node_resumes_on_half_full_disk`).
- A later unmount uncovered the former directory, and the node restarted there, which brought S8 back. After an unmount it now accepts only a directory with the same identity file (`test_node_does_not_restart_on_mount_point`).

**A mount while the node is stopped** left the chunks hidden (the first script's `--stopped-node`), as did a restart after a move that did not fit.
The [location file](L27-late-mounts-hide-batch.md) now shows such a mount at the next start. The node moves the hidden files or stays down, and a node that is down keeps the erasure pending.

**Regression tests.**

- `tests/fault/test_late_mounts.py::test_late_mount_keeps_no_withdrawn_chunks`
- `tests/fault/test_late_mounts.py::test_node_resumes_on_half_full_disk`
- `tests/fault/test_unmounted_disks.py::test_node_does_not_restart_on_mount_point`
