# S19: A late mount kept withdrawn cells

**Found by** a model that tested disks.

**How it showed.** A node started on its bare mount point, and its disk was mounted later. A later erasure was complete with chunk files on the disk and below the mount point.

**Cause.** As in S8. Also, no later process can reach the files below a mount.

**Fix.** When its own disk appears at the path, the node stops, moves the hidden chunks onto the disk through its open descriptor, and restarts there. Under any other mount it counts as down.
A node also refuses to start below an unmounted entry of `/etc/fstab`. If the disk is not listed there and is mounted while the node is stopped, the hidden directory is a replaced disk, whose files the operator destroys.

**Options.** Deleting the hidden chunks could lose a batch. Moving them onto any mount would lose them with a temporary one.

**Tests.** `tests/regression/disks/late_mount_keeps_withdrawn_chunks.py`, `test_node_without_its_directory_keeps_the_erasure_pending`, `MountCheck`.

**Cost.** Two `stat` calls a second.
