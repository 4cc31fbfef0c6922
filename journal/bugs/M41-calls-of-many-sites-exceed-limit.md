# M41: calls of many sites exceed limit

Status: open.

- **Found by** a model that tested the part `stress`.
- **Symptom.** `calls` of many sites takes twice the limit.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Trigger:** `calls` of 600,000 sites of one sample
- **Limit; peak; control's peak (MiB):** 64; 116 to 122; 36
- **Cause:** Not isolated. It levels off at about 120, of which `count` alone takes 83. 128M suffices

**Test,** which runs `tests/reproducers/stress/calls_of_many_sites_exceed_limit.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
