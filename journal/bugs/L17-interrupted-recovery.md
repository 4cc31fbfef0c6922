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

**Test.** The regression tests below.

**Cost.** None.

**Stores that already have such a batch.** The fix did not repair them, and their next recovery still dropped the batch.
The maintenance leader's audit, which `wait` includes, now appends an event for each committed batch whose commit's event does not
write it, and for each freeze, user, revocation, drain list or gene annotation that no event writes. A batch's event also writes
`late_events/batches/ATTEMPT`, which puts the manifest into its record. `test_batch_without_event_is_restored` creates that
state by writing the keys into etcd. It lost 5 of 10 samples before, and none after. Only the batch's case is tested. Each audit
parses the events once more.

**Regression tests.**

- `tests/fault/test_recovery_durability.py::test_batch_without_event_is_restored`
- `tests/fault/test_recovery_durability.py::test_interrupted_recovery_keeps_batch`
