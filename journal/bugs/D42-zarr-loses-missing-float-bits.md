# D42: Zarr turns a chunk of missing Floats into plain NaN

Status: fixed.

- **Found by** the model that tested the part `consumers`.
- **How it shows.** QUAL `.` in all rows of a chunk is read back from `to_zarr` as 0x7FC00000, not 0x7F800001.
- **Cause.** Zarr omits a chunk that equals its fill value, and takes all NaNs as equal.
- **Fix.** Each Float variable has the encoding `write_empty_chunks`.
- **Test.** `test_zarr_keeps_missing_float_bits`, which fails on 4bd8e9a.

**Regression tests.**

- `tests/python/test_dataset_serialization.py::test_zarr_keeps_missing_float_bits`
