# M42: degraded view exceeds memory limit

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** The exemption for 64M ignores failed machines (the rest of M33; timing).
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Script, entry:** `degraded_view_exceeds_memory_limit.py`; C19, M14
- **Trigger and result:** 30,000 samples at 64M with 3 machines down: `view -Ou` took 81 to 91 MiB, and a masked PGEN 67 and 90. The bound is 80
- **Runs:** 3 of 3
- **Cause; right behavior:** `check_memory_limit` tests its exemption with `sample_bytes`. Use `degraded_bytes`

**Test,** which runs `tests/reproducers/known/degraded_view_exceeds_memory_limit.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
