# H126: a client with a read-only configuration depended on one rack

Status: fixed.

- **Found by** a model that tested the part `known`. It is the rest of [H106](H106-client-coordinators-in-one-rack.md).
- **Symptom.** A user who could not write beside `client.toml` got a warning. `check-stop` allowed the rack of all her coordinators, and `view` then failed after 30 s.
- **Cause.** The coordinators of other racks had one place to be saved.
- **Fix.** They are otherwise saved in `~/.cache/fidelis/`, or without a writable home in `/var/tmp/fidelis-UID/`. The file is named by the digest of the configured
  addresses. A directory that another user owns or can write is neither read nor written.
- **Cost.** Two `lstat` calls when a session opens. Only a client whose coordinators are all in one rack writes anything.

**Regression tests.**

- `tests/cluster/test_read_only_client.py::test_client_survives_the_rack_of_its_coordinators`
