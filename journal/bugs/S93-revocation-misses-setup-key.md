# S93: `user revoke admin` exited with 0, and the set-up key of that name stayed valid

Status: fixed.

- **Found by** a model that tested the operator's tools.
- **Symptom.** Once a user named `admin`, or after a host, had been added, the command succeeded and left the other key valid.
- **Cause.** A name was looked up only among the added users.
- **Fix.** The name of a valid key of set-up is refused, and the message names `--serial-number` and `--machine`.
- **Remainder,** found by a model that tested the fix. `user update --end-date` had the same fault, and now has the same check. `never` ends no access, and is accepted.
- **Rejected.** Revoking both keys: the set-up key is the only one that a recovery accepts without a catalog. Refusing such a name in `user add` leaves the existing users.
- **Cost.** A user with such a name is revoked by serial number, and gets an end date only from `user add`.

**Regression tests.**

- `tests/cluster/test_revocation.py::test_name_of_a_setup_key_is_refused`
