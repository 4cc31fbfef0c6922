# D55: Zarr saves empty string arrays as floats

Status: fixed.

- **Found by** the model that fixed D52.
- **Symptom.** `variant_id` or `ALT` of a result without rows, and `sample_id` with `fields=[]`, were saved as float64.
- **Cause.** xarray infers an object array's type from its elements.
- **Fix.** An empty object array of a dataset has the metadata with which xarray marks strings.
- **Test.** `test_zarr_keeps_type_of_empty_strings`, seen to fail without the fix.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_dataset_serialization.py::test_zarr_keeps_type_of_empty_strings`
