# D68: other tools refuse an export

Status: fixed.

| Reader's requirement | Fix |
|---|---|
| regenie: the `.psam` starts with `#FID` | FID is 0, as which plink2 reads an absent one |
| regenie: ascending chromosomes in the `.pvar` | A PGEN scan visits the contigs in plink2's order |
| vcztools: one chunk length per dimension | `to_xarray()` sets each array's `encoding["chunks"]` |

- **Options.** A subclass of `Dataset` could choose the chunks in `to_zarr()`, but xarray's assertions compare types.
- **Regression.** That encoding made `chunk(...).to_zarr()` fail for other lengths. A second model fixed it with a subclass of `Variable`,
  whose `chunk()` removes the default lengths.
- **Test.** `test_files_have_the_columns_and_the_order_that_regenie_needs`, `test_zarr_arrays_share_their_chunk_lengths`.
  Neither runs regenie or vcztools.
