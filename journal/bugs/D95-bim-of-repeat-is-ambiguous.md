# D95: a `.bim` file of a split repeat is refused as ambiguous

Status: fixed.

- **Found** by a model that reviewed the fix that caused it. No release has it.
- **Symptom.** 230 of 849 rows of a real file had two readings.
- **Cause.** After the fix of W138, a matching ID outranked the `.bim` file's allele order, also where both readings had that ID.
- **Fix.** The order decides among the readings with the ID.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_bim_row_of_a_repeat_prefers_its_second_allele_as_reference`
