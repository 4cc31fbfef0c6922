# W203: an unselected batch's duplicate gives a row without calls that passes the bounds

Status: fixed.

- **Found by** a model that reviewed the fix of W146.
- **Symptom.** With a variant list, a second row with AC=0 and AN=0 passes `--min-ac 1`. No release had this.
- **Cause.** Every row of a repeated allele was judged by all of its records.
- **Fix.** A further row that only unselected batches list is judged by itself.
- **Cost.** None.

Tests:

- `tests/cluster/test_row_sources.py::test_duplicate_of_an_unselected_batch_passes_no_bound`
