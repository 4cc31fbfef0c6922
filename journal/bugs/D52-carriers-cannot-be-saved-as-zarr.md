# D52: The result of `count(carriers=True)` cannot be saved as Zarr

Status: fixed.

- **Found by** a model in an earlier test; it was a known issue without an ID.
- **Symptom.** `to_xarray().to_zarr()` raised "cannot serialize arbitrary Python objects".
- **Cause.** CARRIERS has an array of names per row, and Zarr has no such type.
- **Fix.** `to_xarray()` returns a subclass of `xarray.Dataset` whose `to_zarr()` saves the column as the CLI writes it. The values
  in memory are unchanged. The subclass survives selection, chunking, concatenation and pickling; a new `xarray.Dataset` that is
  built from its variables is the caller's to convert.
- **Rejected.** Text or a padded matrix in memory: programs that iterate over a row's names, or count them, would silently get
  other results. A matrix also takes the size of the commonest allele in every row.
- **Test.** `test_carriers_save_as_zarr`, seen to fail without the fix.
- **Other results.** `read`, `scan`, `open_dataset` and `count` were saved in Zarr formats 2 and 3 and compared, with keys of every
  Type, groups, split alleles, no samples and no rows. That found [D55](D55-zarr-saves-empty-strings-as-floats.md). A key with `/` in
  its name, which VCF does not allow, is saved in a subgroup.
- **Cost.** None for other results.

**Regression tests.**

- `tests/python/test_dataset_serialization.py::test_carriers_save_as_zarr`
