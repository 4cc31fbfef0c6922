# S82: old grant returns rehidden info key

Status: open.

- **Found by** a model that tested the part `access`.
- **Symptom.** An old grant returns an INFO key that is hidden again.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** privacy, minor. **Promise:** WDR4, WDR5; wire.md ("or unmasked INFO values").
- **Trigger:** a grant from between `withdraw --keep-info NOTE A` and its erasure, sent with `is_grant_renewed` after `withdraw B`.
- **Cause:** `may_read_withdrawn_cells` (src/node/grant_verifier.cc) takes `masks_counts` to mean that every sample-dependent key is hidden.
  By reading, a later `--keep-info` that erases a kept key also passes, since `added_count` is 0.
- **Right:** refuse a site read if the grant leaves any optional key visible.

**Test,** which runs `tests/reproducers/access/old_grant_returns_rehidden_info_key.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
