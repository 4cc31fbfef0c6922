# M38: overlapping groups exceed limit

Status: open.

- **Found by** a model that tested the part `stress`.
- **Symptom.** `count --groups` with overlapping groups, many alleles or many batches: up to 3.2 times the limit.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Trigger:** `count --groups`: 40,000 samples, each a case or control of 50 traits
- **Limit; peak; control's peak (MiB):** 128; 404; 41
- **Cause:** The estimate counts samples, but `SampleList` and `locate_groups` take about 190 bytes per membership

**Test,** which runs `tests/reproducers/stress/overlapping_groups_exceed_limit.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
