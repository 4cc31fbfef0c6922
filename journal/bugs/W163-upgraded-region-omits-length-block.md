# W163: a region of a 0.2.0 batch omits a reference block

Status: fixed.

- **Found by** a model that tested upgrades.
- **Symptom.** `view -r` inside a block that starts in a variant record returns nothing, with exit code 0.
- **Cause.** `check_length_spans()` ran only for queries that derive calls.
- **Fix.** It also runs for stored and merged rows with regions, in every interface, and refuses if the regions miss such a
  record.
- **Cost.** A region query of such a batch reads its sites from the start of the contig, until the batch is ingested again.

Tests:

- `tests/cluster/test_derived_calls.py::test_stored_batch_without_the_spans_of_its_variant_records_is_refused`
