# H69: A revocation made all coordinators reload the catalog at once

- **Found by** a model that reviewed the fix of S18.
- **Symptom.** With a catalog that takes 23 s to load, `user revoke --machine` stalled scans for 28 s.
- **Cause.** The next member restarted once the previous one had a leader, or after 5 s. Each restart drops its coordinator's catalog.
- **Fix.** Supervisors report `is_serving`. A serving member restarts only if a majority of voters serves without it, or after 60 s of its turn.
- **Options.** Awaiting each coordinator would take 7 loads, which at full scale exceeds the command's 120 s. Groups of 3 take two.
- **Test.** `test_catalog_caches_do_not_reload_together`: the slowest scan took 0.2 s in one run.
- **Cost.** That revocation took 53 s. If a load takes about 60 s or more, the command times out, and the restarts finish without it.
  With 3 voters down ([H66](H66-revocation-with-three-voters-down.md)) the one outage includes a load, which at full scale can exceed a scan's 30 s.

**Regression tests.**

- `tests/fault/test_revoked_voters.py::test_catalog_caches_do_not_reload_together`
