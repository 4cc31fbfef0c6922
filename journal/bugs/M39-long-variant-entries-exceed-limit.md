# M39: long variant entries exceed limit

Status: open.

- **Found by** a model that tested the part `stress`.
- **Symptom.** Callable ranges, contigs, sample lists and long variant entries are not counted.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Trigger:** 1,000,000 listed insertions of 200 bases; long IDs too
- **Limit; peak; control's peak (MiB):** 160; 281; 90
- **Cause:** `resolve_variants` counts 64 bytes per pattern, but not `VariantList::text_`

**Test,** which runs `tests/reproducers/stress/long_variant_entries_exceed_limit.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
