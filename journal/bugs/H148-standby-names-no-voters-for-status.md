# H148: `status` fails if the client's running coordinators are all standbys

Status: fixed.

- **Found by** a model that tested the operator's tools.
- **Symptom.** `view` and `ingest` succeeded, but `status` and `wait` failed after 30 s with "a maintenance leader is being elected".
- **Cause.** A standby names the voters in its catalog's error. The leader's methods returned an error of their own instead.
- **Fix.** They append the catalog's error.

**Regression tests.**

- `tests/cluster/test_drain.py::test_standby_names_the_voters_for_a_status`
