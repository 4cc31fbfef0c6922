# H126: read only client depends on one rack

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** A user who cannot write beside `client.toml` depends on one rack (the rest of H106).
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Script, entry:** `read_only_client_depends_on_one_rack.py`; C16
- **Trigger and result:** A user who cannot write beside `client.toml` gets a warning, `check-stop` allows the rack, and `view` fails after 30 s. Documented
- **Runs:** 2 of 2
- **Cause; right behavior:** session.cc has one fallback path. Fall back to the user's cache directory

**Test,** which runs `tests/reproducers/known/read_only_client_depends_on_one_rack.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
