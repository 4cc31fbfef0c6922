# H150: one machine that lost large packets blocked a recovery

Status: fixed.

- **Found by** a model that tested the catalog under faults.
- **Symptom.** With a wrong MTU on 1 machine of 10, `recover-catalog` failed with "has not granted the new epoch", and each retry took
  another epoch number.
- **Cause.** The recovery needs every node that has listed its records. That request fits one packet, and the claim does not.
- **Fix.** A recovery lists only the nodes that return a message of 16 KiB. The others count as absent.
- **Rejected.** Tolerating a failed claim: the node would then fail the reading of records and trailers.
- **Slow disks.** A node whose fsync took 6 s blocked a recovery too: its claim exceeded the timeout of 10 s, and no single call was a stall.
  The claim now has 45 s. `write_machine_list` also needs every writable node within 10 s, but a recovery calls it only to replace a record set
  with fewer than 4 writable members, which is beyond 3 faults. An ingest, a withdrawal and a freeze succeed beside that node.
- **Cost.** One more round of calls in each attempt, which takes 10 s beside such a machine. A slow disk delays the claim by up to 45 s.

**Regression tests.**

- `tests/fault/test_recovery_links.py::test_recovery_beside_machine_that_loses_large_packets`
- `tests/fault/test_recovery_links.py::test_recovery_beside_machine_with_slow_fsync`
