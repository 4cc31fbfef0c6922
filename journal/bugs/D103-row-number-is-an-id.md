# D103: a row number in `id` outranks `rsid`

Status: fixed.

- **Found by** a model that tried the leads on lists.
- **Symptom.** The rows of such a table were in no batch. With numeric IDs, as ClinVar's, they would select other variants.
- **Cause.** `id` was preferred by its name.
- **Fix.** A number and the variant in `rsid` are two readings of the entry, which is refused if they select different rows.
- **Remainders,** found by a model that tested the fix. With positions, `rsid` was still ignored, so `score` put the weight of an absent insertion on a deletion (W138). Both IDs now
  identify or contradict a record. And a number still selected a record with that ID if the rs number was absent; that entry is now ambiguous.
- **Regression,** found by a reviewing model. `catalog_score.sh` still read only `hm_rsID`, and so imputed other weights than `score` had used. It reads both.
- **Cost.** A table of real numeric IDs with a column `rsid` is refused by a store that lacks the rs numbers, until that column is removed.

Tests:

- `tests/python/test_analysis_recipes.py::test_catalog_score_uses_both_columns_of_rs_numbers`
- `tests/cluster/test_variant_meaning.py::test_rs_number_counts_beside_a_position_and_another_id`
- `tests/cluster/test_variant_meaning.py::test_number_alone_and_length_of_an_insertion`
- `tests/cluster/test_variant_meaning.py::test_row_number_is_no_id_beside_an_rs_number`
