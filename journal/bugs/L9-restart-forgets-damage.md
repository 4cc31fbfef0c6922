# L9: A restart forgot detected damage

**Found by** a model that tested storage.

**How it showed.** A scrub found a zeroed page during a pause. After that node's restart, `wait` exited with 0 at a margin of 3, and 3 losses lost data.

**Cause.** A chunk's health was only in the node's memory. The leader's own marks, for a copy that differs from its stripe's record, were only in the leader's memory.

**Fix.** An empty marker file beside the chunk records its health, for damage and for a wrong digest. Because a failing disk may refuse the marker, the leader also sends a
restarted node the chunks that it last listed as corrupt. A copy that only the leader knows to be wrong loses its location in the stripe's record, which the next leader reads.
A chunk whose inode cannot be read no longer keeps the node from starting.

**Options.** Renaming the chunk would change a path that concurrent reads use. Permanent marks would make a transient read error permanent, so a marked chunk is verified again in the background.

**Tests.** `test_restart_remembers_detected_damage`, `test_damage_outlives_a_restart`, `ChunkScrubberTest.HealthSurvivesARestartUntilTheChunkIsReplaced`.
No test covers an election between the leader's mark and its repair.

**Cost.** Two lookups per chunk at a start.

**A refused marker.** The finding was still lost if the disk refused the marker, and both the node and the leader restarted (the script's `--refused-marker`). The inventory now lists such chunks,
`DamageRecorder` stores them in the catalog, and any leader passes them to the node's next process. `status` and `admin scrub` wait for that write. Above 4,096 chunks, the next process verifies all of its chunks.
Removing the chunk's location instead would take its intact pages from scans, and storing every finding would rewrite the value at each repair. The value is not an event, so if etcd is lost as well, the next scrub finds the damage again.

**Regression tests.**

- `tests/fault/test_failed_disks.py::test_restart_remembers_detected_damage`
