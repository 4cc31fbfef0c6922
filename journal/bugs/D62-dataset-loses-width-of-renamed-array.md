# D62: A dataset loses the width of a renamed array

Status: fixed.

- **Found by** the model that fixed D61, by comparing random datasets with `read()`.
- **Symptom.** With a String vector FORMAT/DP_mask beside DP, the chunks of `call_FORMAT_DP_mask` raised `ConflictError` for their shape.
- **Cause.** An array's name depends on the other keys. The opening scan has fewer keys, and stored the width under `call_DP_mask`.
- **Fix.** `measure_sites` stores each width under the key's array name in the dataset.
- **Rejected.** Adding the colliding keys to the scan would read their cells.
- **Test.** `test_string_vectors_of_a_triploid_match_read` in `tests/python/test_dataset_shapes.py`, seen to fail without the fix.
- **Cost.** None.
