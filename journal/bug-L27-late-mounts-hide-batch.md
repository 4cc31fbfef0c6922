# L27: A batch was acknowledged onto bare mount points

Status: open.

**Found by** a model that tested the core.

**How it showed.** After a power cut every node started before its disk was mounted. An ingest was acknowledged, and after the mounts and a restart that batch was unreadable.

**Cause.** A node takes any empty directory for a replaced disk, and the cluster accepted any number of those.

**Fix.** A node refuses to start below an unmounted entry of `/etc/fstab`. Ingests, parts and commits are refused while a committed stripe is unreadable because its nodes have
registered other disks. A running node moves its chunks onto a disk that is mounted over them (S19).

**What remains.** All three miss mounts that are not in `/etc/fstab` and happen while the nodes are stopped, if every earlier stripe stays readable, as in an empty store.
With more than 3 such machines, a batch can still be hidden below the mounts. The script shows that with `--empty-store`.

**Options.** Refusing every empty directory of a known node would end the documented disk replacement. The first draft compared registrations with each stripe's revision, which a failed repair raises; the second with the batch's, which a withdrawal raises
(`storage/withdrawal_disables_replaced_disk_check.py`, by a model that tested the fix). It now uses that of the commit's event.

**Tests.** `late_mounts_hide_acknowledged_batch.py`, which passes, `test_batch_that_was_lost_with_its_disks_is_withdrawn_before_the_next_ingest`, and `MountCheck`.

**Cost.** A batch that was lost with more than 3 disks must be withdrawn before the next ingest. After a node's registration, each acknowledgment parses the stripe records of the earlier batches.
Added nodes are suspects too, and the first version ran one inventory round per earlier batch. With 60 batches and one disk at 0.4 s per read, that failed an ingest after 30 s (`storage/slow_disk_fails_ingest_after_growth.py`).
There is now one round for all batches, and each coordinator caches a complete result until the next registration. That ingest took 4.1 s in one run on a loaded machine; the tester measured 1.7 s on 727122b.
