# W89: An erasure changes the width of a dataset's missing PL

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** With PL `.` in every cell, a dataset opened after a withdrawal had 3 values of `call_PL`, and one opened after the erasure had 1.
- **Cause.** Until the erasure, only the cells tell whether a record keeps a key. `list_revealing_fields` skipped keys of stored width 1,
  but a present Number=G key is padded to its genotype count.
- **Fix.** It lists a Number=G key of any width while an erasure is pending.
- **Test.** `test_erasure_keeps_the_width_of_missing_vectors` in `tests/python/test_dataset_shapes.py`, seen to fail without the fix.
- **Cost.** Until the erasure, opening also reads such a key.
