# M37: variant list bypasses least limit

Status: open.

- **Found by** a model that tested the part `stress`.
- **Symptom.** A list of positions counts as one site, so the least limit is not enforced: 148 MiB at 64M.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Trigger:** `view --variants-file` of 150,000 samples. The same rows without the list are refused below 263M. `-R` with positions does the same
- **Limit; peak; control's peak (MiB):** 64; 148; 174 at 263M
- **Cause:** `estimate_site_count` (batch_plan.cc) assumes uniform density, so a list of positions counts as 1 site, and the terms per sample and per site vanish. By reading, a gene of an exome is underestimated too. With 192 batches, `count --variants-file` took 110 and `score` 96 at 64M

**Test,** which runs `tests/reproducers/stress/variant_list_bypasses_least_limit.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
