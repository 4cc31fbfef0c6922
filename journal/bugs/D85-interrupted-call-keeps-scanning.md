# D85: interrupted call keeps scanning

Status: open.

- **Found by** a model that tested the part `clients`.
- **Symptom.** Ctrl-C does not cancel `estimate()` or the search for variants.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

`interrupted_call_keeps_scanning.py`: 3 of 3. Promise PY9.

- **Trigger.** Ctrl-C during `estimate()`, or while `read(variants=...)` searches the sites.
- **Result.** KeyboardInterrupt is raised, but the scan of all selected sites runs to its end in the background: 90 to 94% of its 100 MB arrive afterwards, and 0% for `export()`.
- **Cause.** `estimate_query` and `open_cursor` (`python/native/queries.cc`) use `call_blocking`, which stops only coordinator calls. The scans of `estimate_view` and
  `resolve_variants` get no stop token. `count(variants=...)` ran on too. By the code: every other call with `variants`, `score`, and the probe `has_matching_record`.
- **Right behavior.** Every scan that a call opens takes that call's stop token.

**Test,** which runs `tests/reproducers/clients/interrupted_call_keeps_scanning.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
