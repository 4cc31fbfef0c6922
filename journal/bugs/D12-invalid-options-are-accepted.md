# D12: Invalid server options are accepted

- **Found by** the model that tested the part `operations`.
- **How it shows.** `metrics_address=127.0.0.1:99999` is written to all files, and the next start fails.
- **Cause.** Loading a configuration does not parse its addresses.
- **Fix.** Addresses are parsed when a file is loaded, and the etcd quota has a minimum. `option_check.cc` also refuses keys
  that identify a server, one address or data directory for several servers of a host, a heartbeat interval that reaches the
  node timeout, and a local `etcd.program` that is not executable. Paths on other hosts cannot be checked.
- **Test.** The regression test below, and nine cases of `test_bad_option_does_not_reach_a_running_cluster`.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_out_of_range_port_is_refused`
