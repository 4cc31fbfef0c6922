# H133: commit waits without enough machines

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** `ingest --commit` is silent for 240 s if too few machines remain. This fails `make check-promises` with seed 90417.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Script, entry:** `commit_waits_without_enough_machines.py`; F5
- **Trigger and result:** 14 machines, 1 drained, 3 down: `--commit` is silent for 240.15 s, and then blames a pending repair. A new ingest takes 0.9 s
- **Runs:** 3 of 3
- **Cause; right behavior:** `request_repair` is retryable even if no machine can take the chunk. Refuse at once, with the machine count

**Test,** which runs `tests/reproducers/known/commit_waits_without_enough_machines.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
