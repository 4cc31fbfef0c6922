# D11: A dataset with `info=dict.keys()` did not pickle

- **Found by** the model that tested the part `clients`.
- **How it showed.** `pickle.dumps` raised `TypeError`.
- **Cause.** `open_dataset` kept the caller's iterable in its tasks.
- **Fix.** It converts `info` to a list first, as it does `apply_filters`.
- **Test.** The script of D11 in `tests/regression`.
- **Cost.** None.
