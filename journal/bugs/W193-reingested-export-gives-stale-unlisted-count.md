# W193: reingested export gives stale unlisted count

Status: open.

- **Found by** a model that tested the part `connectors`.
- **Symptom.** `-G --info N_UNLISTED` returns the stale value of a batch that was ingested from an export.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** SEL15, MAT21. Script: `reingested_export_gives_stale_unlisted_count.py`.
- **Trigger:** a batch is ingested from a split, masked or multi-batch `view`, all of which write N_UNLISTED. Another selected batch lacks the row.
- **Result:** N_UNLISTED=0 with `-G`, and 2 without. Plain `-G` and `--fields DP` also return the stored value (seen once), although they omit AC, AN and AF.
- **Cause:** `choose_info_action` (src/query/output/view/view_plan.cc) copies a stored N_UNLISTED like any key, so `lacks_named_computed_key` (src/query/rows/absent_info.cc) does not force its computation.
- **Right:** treat a stored N_UNLISTED as AC, AN and AF are treated.

**Test,** which runs `tests/reproducers/connectors/reingested_export_gives_stale_unlisted_count.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
