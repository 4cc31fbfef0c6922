# S46: machines that had been read-only blocked a later erasure

Status: fixed.

- **Found by** a model, on real processes.
- **Symptom.** 3 of 10 disks were read-only during one erasure and were repaired. 3 others were read-only during the next, which made
  no progress although 7 machines were writable.
- **Cause.** A worker that cannot write to another node is excluded too. That failure also extended the worker's own earlier
  unwritable state. So no machine could take the read-only disks' chunks, and each failed erasure renewed the state.
- **Fix.** The unwritable state has its own end time, which only a failed write to that machine extends.
- **Rejected.** Using an unwritable machine when no other target exists: its own primaries are moved away for the same reason, so
  chunks could move back and forth.
- **Test.** `test_erasure_beside_recovered_machines`, and `MachineExclusions.WorkerFailureDoesNotExtendTheUnwritableState`.
- **Cost.** None. The second erasure still waits for the first fault's exclusions, at most 160 s.

**Regression tests.**

- `tests/fault/test_erasure_progress.py::test_erasure_beside_recovered_machines`
