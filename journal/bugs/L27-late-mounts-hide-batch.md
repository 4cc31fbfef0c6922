# L27: A batch was acknowledged onto bare mount points

**Found by** a model that tested the core.

**How it showed.** After a power cut every node started before its disk was mounted. An ingest was acknowledged, and after the mounts and a restart that batch was unreadable.

**Cause.** A node takes any empty directory for a replaced disk, and the cluster accepted any number of those.

**Fix.** A node refuses to start below an unmounted entry of `/etc/fstab`. Ingests, parts and commits are refused while a committed stripe is unreadable because its nodes have
registered other disks. A running node moves its chunks onto a disk that is mounted over them (S19).

**Options.** Refusing every empty directory of a known node would end the documented disk replacement. The first draft compared registrations with each stripe's revision, which a failed repair raises; the second with the batch's, which a withdrawal raises
(`test_empty_directories_refuse_ingest_after_withdrawal`, by a model that tested the fix). It now uses that of the commit's event.

**Tests.** `test_late_mounts_hide_no_acknowledged_batch`, which passes, `test_batch_that_was_lost_with_its_disks_is_withdrawn_before_the_next_ingest`, and `MountCheck`.

**Cost.** A batch that was lost with more than 3 disks must be withdrawn before the next ingest. After a node's registration, each acknowledgment parses the stripe records of the earlier batches.
Added nodes are suspects too, and the first version ran one inventory round per earlier batch. With 60 batches and one disk at 0.4 s per read, that failed an ingest after 30 s (`test_ingest_beside_slow_disk_after_growth`).
There is now one round for all batches, and each coordinator caches a complete result until the next registration. That ingest took 4.1 s in one run on a loaded machine; the tester measured 1.7 s on 727122b.

**Mounts that change between two starts.** Those three measures missed a mount that is not in `/etc/fstab` and happens while the node is stopped, if no earlier batch became unreadable (`--empty-store`).
A node now records its directory's mount point and inode in a file outside that directory, before it stores anything. If the next start finds another inode or none:

| The mount | Meaning | The node |
|---|---|---|
| The same | A replaced disk | Starts |
| Absent | A bare mount point | Refuses to start |
| A new one covers the directory | Its files are hidden | Moves them onto the disk through `open_tree(2)`; without `CAP_SYS_ADMIN` it refuses to start and names them |

Keeping the mount point in the catalog was rejected: a recovery loses it, and an override would need a new command. So was recognizing a bare mount point by its inode, which a replaced directory changes too.
`test_mounts_may_change_between_starts` covers each row, and fails on 6c3eb6f. Two mounts at one path are taken for a replaced disk. A node that cannot write the file logs that, and has only the earlier checks.

**Regression tests.**

- `tests/fault/test_ingest_availability.py::test_ingest_beside_slow_disk_after_growth`
- `tests/fault/test_late_mounts.py::test_late_mounts_hide_no_acknowledged_batch`
- `tests/fault/test_late_mounts.py::test_mounts_may_change_between_starts`
- `tests/fault/test_late_mounts.py::test_empty_directories_refuse_ingest_after_withdrawal`
