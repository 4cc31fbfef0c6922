# W83: An unselected withdrawal changes the padding of a dataset's vector

Status: fixed.

- **Found by** the model that fixed S16.
- **How it showed.** `call_AD` of an open dataset was [-1, -2], and after the erasure [-1, -1].
- **Cause.** Each chunk took the FORMAT keys of the current catalog, and an omitted key has no padding.
- **Fix.** A chunk with a vector field has the keys of the dataset's opening (`KeyVersions`). If an erasure was pending then, a further
  withdrawal can leave them unknown; the chunk then fails, as a scan does (S16).
- **Tests.** `test_padding_is_stable`, seen to fail without the fix.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_padding_is_stable`
