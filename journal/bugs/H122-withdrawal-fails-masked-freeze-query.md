# H122: withdrawal fails masked freeze query

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** After a withdrawal, a freeze's masked query of other samples fails (from S61's fix).
- **Fix.** [A patch](../experiments/absent-mask-field-and-haploid-blocks.patch) was written, but never built or run. It will also change the tests of absent mask fields and of sparse chunks.

## The report

Its causes come from reading the code.

- **Script, entry:** `withdrawal_fails_masked_freeze_query.py`; C7
- **Trigger and result:** After the withdrawal of the only sample with a GQ, a freeze's `count --min-gq` of other samples fails. With `keep`, AC and AN change from 0 and 0 to 2 and 4. Documented, against guarantees.md
- **Runs:** 2 of 2
- **Cause; right behavior:** The record loses the key (call_mask.cc). Treat a removed key as a missing value

**Test,** which runs `tests/reproducers/known/withdrawal_fails_masked_freeze_query.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
