# L17: an interrupted recovery left a batch without an event

**Found by** a model that tested the catalog.

**Symptom.** A recovery wrote an unacknowledged commit into the new etcd cluster and was interrupted, and the only record
of that commit was lost. After the repeated recovery, the repeated ingest found the batch and exited with 0. The next
recovery dropped it without a warning.

**Cause.** A run assumed an empty etcd cluster, and only wrote keys. Freezes, users, parts and surplus events could stay
behind in the same way.

**Fix.** The transaction in which a run fences the earlier one also deletes every other key. It no longer
depends on the revision of `recovery`: a guard that set that key on the new, empty catalog often made the first run fail.

**Options.** A new epoch for each repetition has the same effect, but restarts etcd and waits for its election each time.

**Test.** The regression case L17.

**Cost.** None. A batch that an earlier release has already left without an event is not repaired.
