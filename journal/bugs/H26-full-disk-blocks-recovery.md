# H26: one voter with a full disk prevents `recover-catalog`

- **Found by** a model that tested the part `catalog`.
- **Symptom.** Each recovery timed out.
- **Cause.** In a new etcd cluster, all members waited without a timeout for the log of the one with the lowest peer address.
- **Fix.** Every 5 s, one more member may start first. That order only saves time, and no invariant depends on it.
- **Test.** `test_recovery_beside_full_disk`.
- **Cost.** 5 s per faulty member. The machine is still a voter of the new catalog, until a standby replaces it.

**Regression tests.**

- `tests/fault/test_recovery_availability.py::test_recovery_beside_full_disk`
