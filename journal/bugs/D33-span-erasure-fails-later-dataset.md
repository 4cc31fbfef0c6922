# D33: The erasure of a FORMAT/LEN span fails a dataset that was opened after the withdrawal

Status: fixed.

- **Found by** the model that tested the part `redaction`. It was a regression of the first fix of S15.
- **How it showed.** A chunk raised `ConflictError` about an array's shape. A scan or a dataset could also succeed, with
  the former spans in its first rows and the shortened ones in its last.
- **Cause.** Spans changed at the erasure, but queries pinned only the withdrawn sample count.
- **Fix.** Spans change at the withdrawal (S15), so that count identifies them.
- **What failed.** Pinning the digests of the site chunks turned the mix into an error, also where only AC had changed, and
  did not help a query that began during the erasure. It is removed.
- **Tests.** `test_span_erasure_fails_no_later_dataset`, `test_running_query_has_spans_of_one_state`,
  `test_answers_equal_those_of_a_batch_without_the_sample`.

**Regression tests.**

- `tests/python/test_dataset_before_erasure.py::test_running_query_has_spans_of_one_state`
- `tests/python/test_dataset_before_erasure.py::test_span_erasure_fails_no_later_dataset`
