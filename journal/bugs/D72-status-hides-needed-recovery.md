# D72: `status` does not say that the catalog needs a recovery

Status: fixed.

- **Found by** a model that ran the manual's steps for a lost catalog.
- **Symptom.** After the loss of every voter's etcd data, `fidelis status` failed after 30 s with "a maintenance leader is being elected".
  Queries named `admin recover-catalog`, but `status` is the command that an operator runs first.
- **Cause.** An election is a write, which the catalog refuses until its recovery. The error explained that refusal only for a catalog that
  awaits its admission, and for etcd's alarms.
- **Fix.** It also gives the reason for the recovery. The error stays retryable, so `status` still takes its 30 s: a final error would end a
  `wait` during a running recovery, or on a coordinator whose cache lags behind a finished one.
- `tests/cluster/test_catalog_recovery.py::test_maintenance_commands_name_the_needed_recovery`
