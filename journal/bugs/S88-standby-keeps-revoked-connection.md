# S88: standby keeps revoked connection

Status: open.

- **Found by** a model that tested the part `core`.
- **Symptom.** A standby keeps a revoked user's connection open for up to 10 s.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** SEC4 ("closes the key's connections on every reachable server before it returns").
- **Script:** `standby_keeps_revoked_connection.py`, 2 of 2. The control connects to a voter.
- **Trigger:** `user revoke` on a healthy cluster with a standby. At 28 coordinators, 21 are standbys.
- **Result:** the standby answers that key's `GetMembershipRequest` for 9 s after exit code 0. It has no catalog, so no genotype or name leaks.
- **Cause:** `AccessService::list_server_addresses` (`src/coordinator/operations/access_service.cc`) lists only voters and nodes. A standby polls every `kRemoteInterval`.
  By reading, changed end dates and `revoke --machine` reach standbys as late.
- **Right behavior:** announce to the standbys too, or state the delay.

**Test,** which runs `tests/reproducers/core/standby_keeps_revoked_connection.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
