# D64: A key with `/` in its name is missing after `to_zarr` and `open_zarr`

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** The arrays of INFO keys named `A/B` or `C\D` were missing from the restored dataset, without an error.
- **Cause.** Zarr reads both characters as path separators, and so stores the array in a subgroup.
- **Fix.** xarray datasets have them percent-encoded.
- **Rejected.** Renaming in `ArraySchema` would also change the keys of `read()` and `scan()`, which work.
- **Test.** `test_key_with_a_path_separator_survives_zarr` in `tests/python/test_dataset_shapes.py`, seen to fail without the fix.
- **Cost.** A program that selects such an array from an xarray dataset needs the new name.
