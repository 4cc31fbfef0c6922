# H18: a drained machine counted against the 3 that may be absent at a restart

**Found by** a model that tested the operator's procedures.

**Symptom.** With a drained machine switched off during a stop of the cluster, and 3 others down, the catalog never served.

**Cause.** The machine list and the placement of records ignored drains.

**Fix.** Copies on drained machines are neither written nor counted, so the drain's own acknowledgment brings every record
to 7 other machines. The machine list then omits the drained ones. They are used again only while fewer than 4 other
machines are writable, so that a drain does not block a withdrawal or a revocation.

**Tests.** The regression test below; `RecordPlacementTest.CopiesOnDrainedMachinesDoNotCount`.

**Cost.** A drain copies the machine's records.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_start_without_drained_machines`
