# D88: `to_zarr()` gives a String field another chunk size

Status: fixed.

- **Found by** a model that read the exports with other tools.
- **Symptom.** The arrays of a lazy dataset differed in their chunks of `variants`, which vcztools refuses.
- **Cause.** xarray loads a lazy object array to infer its type, and then writes it without its chunks.
- **Fix.** The arrays' type says that they have strings, also for `to_xarray().chunk()`. They are now written chunk by chunk.
- **Rejected.** A fixed `encoding["chunks"]` fails after a rechunk (D68).
- **Cost.** None.

**Regression test.**

- `tests/python/test_dataset_metadata.py::test_lazy_string_arrays_keep_their_chunks_in_zarr`
