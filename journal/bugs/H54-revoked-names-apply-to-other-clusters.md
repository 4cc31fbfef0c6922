# H54: one cluster's revoked machine names applied to every cluster of a process

- **Found by** a model that tested the operator's procedures.
- **Symptom.** After a Python process had read a cluster that had revoked `machine-00` to `machine-06`, it refused the servers of an
  unrelated cluster with those names.
- **Cause.** The fix of S2 added bare names to a set that the whole process shares. Until then it held only fingerprints and serial numbers.
- **Fix.** A server sends its roots' fingerprints with the names, and a client applies a name only to certificates under those roots.
- **Test.** `test_revocation_applies_to_one_cluster`.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_process_events.py::test_revocation_applies_to_one_cluster`
