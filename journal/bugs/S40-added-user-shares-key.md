# S40: `user add` gave a new user another user's key

Status: fixed.

- **Found by** a model that tested the operator's tools.
- **Symptom.** In a former output directory without its `client.toml`, `user add` adopted `user.key`. A reader received an admin's
  private key, and revoking either revoked both.
- **Cause.** The command reuses a key so that it can be repeated after a timeout, and the coordinator did not check for another holder.
- **Fix.** The coordinator refuses a key that is already listed.
- **Test.** `test_added_user_gets_new_key`.

**Regression tests.**

- `tests/cluster/test_certificate_renewal.py::test_added_user_gets_new_key`
