# H149: renewal omits root of absent host

Status: open.

- **Found by** a model that tested the part `core`.
- **Symptom.** `user renew` during a rotation omits the root of hosts that are down, and that user's ingests can fail later.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** SEC6 (files are copied "in any order"), AVL2, OPS4. security.md mentions only a "reachable" host, and not this consequence.
- **Script:** `renewal_omits_root_of_absent_host.py`, 2 of 2, and 4 of 4 with 3 hosts stopped. The control renews after the hosts have returned, still with their former files.
- **Trigger:** 3 hosts, or a rack, are down during `cluster rotate-root`, so they miss their files, and a user runs `user renew` meanwhile. They return. By reading, `user add` does the same.
- **Result:** the user's `ca.crt` lacks the former root, so for her those hosts stay down. `status`, `wait` and `check-stop` see a healthy cluster. With 1 further host of 10 stopped,
  her ingest fails after 30 s with "certificate verify failed". With 3 stopped, her scans still succeeded, one of 16 MB tiles only after 19 s. It lasts until those hosts get their files, or she renews again.
- **Cause:** `UserService::refresh_unused_roots` (`src/coordinator/operations/user_service.cc`) calls a root unused if no server reports it within 1 s. An absent server counts as updated.
- **Right behavior:** keep the former root while an undrained, unrevoked machine has not reported the new one; or at least warn, and let `status` name the hosts with a former root.

**Test,** which runs `tests/reproducers/core/renewal_omits_root_of_absent_host.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
