# S56: a dataset's shape showed a withdrawn sample's width in a filtered record

Status: fixed.

- **Found by** a model that reviewed the fix of D66, which extended it to split rows.
- **Symptom.** With `apply_filters` and a pending erasure, `call_AD` had the withdrawn sample's 7 values instead of 2, in 20 of 100 openings.
- **Cause.** The opening skipped a block whose records were all filtered, and block boundaries depend on timing. Its first scan could miss the long vector,
  so the second did not read that field's cells, and took its stored width.
- **Fix.** Each scan measures the records of all blocks.
- **Test.** `test_split_dataset_omits_filtered_width`.
- **Cost.** A remaining sample's long vector in a filtered record now always widens the dataset, as it did in some openings.
  In the review, a rejected record of 60 alleles widened PL from 3 to 1,830 values, also under `non_reference`. All 420 datasets equaled `read()`.

**Regression tests.**

- `tests/python/test_dataset_privacy.py::test_split_dataset_omits_filtered_width`
