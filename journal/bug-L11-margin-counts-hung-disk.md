# L11: `wait` and the margin count a hung disk

- **Found by** a model that tested the part `storage`.
- **Symptom.** After a disk had completed nothing for 125 s, `wait` exited with 0 and the margin was 3. After 3 losses, a scan did not finish.
- **Cause.** A node answered inventory requests from RAM, and its heartbeats needed no disk.
- **Fix.** [The detection of hung disks](hung-disks.md). A node also reads a page from the device before it reports its inventory,
  so `wait` does not succeed in the 10 s before the detection, and every 2 s, so that an idle disk is repaired too.
- **Tests.** `storage/margin_counts_hung_disk.py`, and `test_wait_replaces_the_chunks_of_an_idle_disk_that_has_just_hung`, which fails on 727122b.
- **Cost.** The probe's reads. In the seconds before the detection, `status` still shows the former margin, but is not settled.
- **Options.** A new read for every inventory would keep `wait` from ever returning on a disk with over 2 s per read, the leader's
  limit for a refresh. So a slow read stays valid for twice its duration.
