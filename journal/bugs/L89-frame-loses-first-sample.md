# L89: `withdraw()` of a data frame misses the first person of a list

Status: fixed.

- **Found** by a model that read the Python client.
- **Symptom.** `withdraw(pandas.read_csv(LIST))` kept the first sample of a list without a header. `samples` and `exclude_samples` lost it too.
- **Cause.** pandas takes the first line for the column's name, and the client accepted a one-column frame of any name.
- **Fix.** A column name with a digit is refused for every frame and series of names, also a number other than 0. For a frame, `withdraw()`
  takes only the name of a sample column, or a generated one.
- **Cost.** Such a column must be passed as a list. A caller who has converted the values to a list has lost the name before the call.

Tests:

- `tests/python/test_variant_frames.py::test_first_name_is_not_lost_as_a_header`
