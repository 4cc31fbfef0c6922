# H66: A revocation with 3 voters switched off failed scans

- **Found by** a model that reviewed the fix of S18.
- **Symptom.** `user revoke --machine` of one of 3 silent voters made `view` fail after 30 s, and often exited with 1 itself.
- **Cause.** The 4 running members restarted in turn. Each restart ended the quorum for about 8 s, and the first began before the request was answered.
- **Fix.** If the quorum needs every answering voter, they restart together: 5 s after the revoked member's removal, or as soon as one of them has stopped.
- **Options.** A pause between the restarts would keep four outages. It was not built.
- **Test.** `test_scans_survive_revocation_with_three_down`.
- **Cost.** One outage of the catalog remains. In the first run, on a busy host, the slowest scan took 9.8 s and the revocation 20.1 s.

**Regression tests.**

- `tests/fault/test_revoked_voters.py::test_scans_survive_revocation_with_three_down`
