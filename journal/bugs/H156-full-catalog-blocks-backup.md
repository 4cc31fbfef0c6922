# H156: a full catalog could not be backed up

Status: fixed.

- **Found by** a model that read the fixes, and then reproduced by another.
- **Symptom.** After etcd had reached its quota, `backup create` failed with "database space exceeded".
- **Cause.** etcd applies the transaction that fills it, and refuses the next, which was that event's publication. An export first publishes the pending events.
- **Fix.** The export continues after that refusal. The backup has what queries see, and the pending change was never acknowledged.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_refused_commits.py::test_full_catalog_is_backed_up`
