# D103: a row number in `id` outranks `rsid`

Status: fixed.

- **Found by** a model that tried the leads on lists.
- **Symptom.** The rows of such a table were in no batch. With numeric IDs, as ClinVar's, they would select other variants.
- **Cause.** `id` was preferred by its name.
- **Fix.** A number and the variant in `rsid` are two readings of the entry, which is refused if they select different rows.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_row_number_is_no_id_beside_an_rs_number`
