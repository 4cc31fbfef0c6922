# W189: the counts of `scan_batches()` depend on the other batches

Status: fixed.

- **Found by** a model that tested the connectors.
- **Symptom.** A batch that was cut from a larger joint call had AC=9 and AN=100 if selected alone, and AC=1 and AN=4 beside another.
- **Cause.** A scan of one whole batch reads the stored counts, and `scan_batches()` did not turn that off.
- **Fix.** It computes them, as its documentation says. A whole batch without genotypes keeps its stored values, alone or not: a tester found that the first fix dropped them.
- **Cost.** Without GT, a scan of one batch omits AC, AN and AF with a warning, unless `info` names them.
- **No remainder.** In a batch that defines GT, a record without it has no AF, alone or beside other batches. That is a missing value, and the stored one may describe other samples.
- **Rejected.** Returning the stored values for every whole batch was built first. It silently gives stale counts to the callers that select several.

Tests:

- `tests/python/test_batch_scan.py::test_counts_of_a_batch_do_not_depend_on_the_other_batches`
- `tests/python/test_batch_scan.py::test_batch_without_genotypes_keeps_its_stored_frequency`
- `tests/python/test_batch_scan.py::test_record_without_genotypes_has_no_frequency_in_any_selection`
