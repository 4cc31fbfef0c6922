# L89: `withdraw()` of a data frame misses the first person of a list

Status: fixed.

- **Found** by a model that read the Python client.
- **Symptom.** `withdraw(pandas.read_csv(LIST))` kept the first sample of a list without a header. `samples` and `exclude_samples` lost it too.
- **Cause.** pandas takes the first line for the column's name, and the client accepted a one-column frame of any name.
- **Fix.** A column name with a digit is refused for every frame and series of names, also a number other than 0. `withdraw()`
  takes only the name of a sample column, or one that pandas or Polars generates.
- **Remainder, found by a second model and fixed.** `withdraw()` did not check a series, and accepted `ID1`, `ID2`, `IID1`, `IID2` and `V1`.
  Queries lost such a first name too, and any without a digit. `withdraw()` now refuses all of these. `samples`, `exclude_samples` and the lists of
  `groups` refuse a column name that is a stored sample.
- **Rejected.** The rule of `withdraw()` for queries: it would refuse `table["participant"]` and KING's `table["ID1"]`, which lose nobody.
- **Cost.** Such a column must be passed as a list. A query with a column of an unknown name makes one more coordinator call. A caller who has
  converted the values to a list has lost the name before the call.

Tests:

- `tests/python/test_variant_frames.py::test_first_name_is_not_lost_as_a_header`
- `tests/python/test_variant_frames.py::test_first_name_that_resembles_a_header_is_not_lost`
