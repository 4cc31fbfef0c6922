# W189: scan batches counts depend on other batch

Status: open.

- **Found by** a model that tested the part `connectors`.
- **Symptom.** `scan_batches()` returns other AC, AN and AF for a batch when another is selected too.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** PY5; python.md says both "stored rows" and "describe the selected samples". Script: `scan_batches_counts_depend_on_other_batch.py`.
- **Trigger:** a batch whose stored counts are not those of its calls, as after `bcftools view -I -S` of a larger joint call.
- **Result:** AC=9 and AN=100 if selected alone, and AC=1 and AN=4 beside another batch. A script without `batches=` changes its answer when the second batch arrives.
- **Cause:** `choose_count_source` (src/query/plan/scan_client.cc) sets `reads_stored_counts` only for `batch_count == 1`, and `make_batch_plan` (src/query/output/arrays/batch_scan.cc) uses it per batch.
- **Right:** one rule, whatever the other batches.

**Test,** which runs `tests/reproducers/connectors/scan_batches_counts_depend_on_other_batch.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
