# D11: A dataset with `info=dict.keys()` did not pickle

- **Found by** the model that tested the part `clients`.
- **How it showed.** `pickle.dumps` raised `TypeError`.
- **Cause.** `open_dataset` kept the caller's iterable in its tasks.
- **Fix.** It converts `info` to a list first, as it does `apply_filters`.
- **Test.** The regression test below.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_dataset_serialization.py::test_dataset_with_info_iterable_pickles`
