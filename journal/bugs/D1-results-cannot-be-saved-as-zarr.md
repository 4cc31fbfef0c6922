# D1: No result could be saved as Zarr

- **Found by** the model that tested the part `clients`.
- **How it showed.** `to_zarr` raised "No Zarr data type found that matches dtype('int64')".
- **Cause.** nanobind exports `int64_t` with the buffer format `q`, which NumPy reads as `longlong`, and Zarr matches types
  by class.
- **Fix.** `convert_numbers` returns a view of type `int64`.
- **Test.** The regression test below.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_dataset_serialization.py::test_datasets_save_as_zarr`
