# H142: with etcd 3.4.16, a catalog of over 4 MiB never loads again

Status: fixed.

- **Found by** a model that compared the code with etcd's change history.
- **Symptom.** After a restart, every query failed with "received message larger than max".
- **Cause.** That version's gateway limits a response to 4 MiB, and a load asked for the same page of 200 values forever.
- **Fix.** A load halves its page after that error. A single value over the limit, which takes about a million withdrawn samples in one batch, fails
  with an error that names the least version of etcd. That case was not run.
- **Rejected.** Refusing that version at the start, which would stop clusters that work.

**Regression test,** which needs `FIDELIS_OLD_ETCD`.

- `tests/cluster/test_old_etcd.py::test_large_catalog_loads_after_restart`
