# M29: A dataset pads a PL of Number=. to billions of values

Status: fixed.

- **Found by** a model that reviewed the fix of M26.
- **Symptom.** In the case of M26, but with PL declared `Number=.`, `call_PL` had 4,294,967,295 values per cell in the dataset, and 3 in `read()`.
- **Cause.** The padding follows a field's allele dependence, which a reserved name or another batch's Number can give it. The fix of M26
  tested only the merged header's Number.
- **Fix.** `list_oversized_keys` tests the dependence too.
- **Rejected.** Measuring every key over 65,536 values would also read those whose stored width is that large, for no gain.
- **Test.** `test_pl_of_unknown_number_is_not_padded`.
- **Cost.** That of M26, for these keys too.

**Regression tests.**

- `tests/python/test_dataset_equals_read.py::test_pl_of_unknown_number_is_not_padded`
