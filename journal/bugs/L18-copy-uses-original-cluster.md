# L18: `cluster up` of a copy was the running original

**Found by** a model that tested the operator's procedures.

**How it showed.** `cluster up COPY` exited with 0 although none of its servers ran, and a withdrawal with the copy's `client.toml` deleted the original's batch.

**Cause.** Readiness was checked by address, where the original answers with the same certificates.

**Fix.** `cluster up` refuses when the port of any server that it does not run is taken: before it starts one, also with `--only` and `--no-wait`, and again before it reports readiness.
So a copy's machine cannot join the original either. After a rename of a running cluster's directory, `cluster up` and `cluster down` find its processes by their log files, and stop them.

**Options.** Giving the copy new ports would change the addresses in etcd's membership, and so need a catalog recovery.

**Tests.** `test_restored_copy_is_separate_from_original`, `test_machine_of_a_copy_does_not_join_the_running_original`, `test_processes_of_a_renamed_directory_are_stopped`.

**Cost.** The refusal takes 5 s, since a process that was just killed may still hold its port.

**Regression tests.**

- `tests/fault/test_outdated_catalogs.py::test_restored_copy_is_separate_from_original`
