# D30: An invalid port in the option `coordinators` is accepted

- **Found by** the model that tested the part `values`.
- **How it shows.** The cluster was not ready after its next restart.
- **Cause.** The fix of D12 parsed no address lists, and checked only an absolute `etcd.program`.
- **Fix.** The lists are parsed, and a local cluster's credential files and program must exist.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_invalid_coordinator_port_is_refused`
