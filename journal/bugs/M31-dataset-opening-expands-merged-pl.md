# M31: Opening a merged dataset expands PL for all samples

Status: fixed.

- **Found by** a model that reviewed the fix of M26, which caused it.
- **Symptom.** A merged row had 1,000 alleles and a biallelic PL of 2,000 samples. Opening the dataset and computing GT took 1,922 MiB at a
  limit of 128M.
- **Cause.** The opening scan built the remapped PL, with 500,500 values per cell, only to take its width.
- **Fix.** Every scan of an opening computes the width of a remapped numeric Number=G vector from the cells' lengths and ploidies.
- **Rejected.** A bound from the allele count and ploidy alone is the cause of M26.
- **Tests.** `test_opening_does_not_expand_merged_pl`, seen to fail without the fix. `test_measured_width_of_a_merged_row_matches_read`
  in `tests/python/test_dataset_shapes.py` compares the widths with `read()`.
- **Cost.** A vector that cannot be remapped fails its chunk, and no longer the opening.
- **Limit.** Vectors of strings are still built at the opening, one row at a time.

**Regression tests.**

- `tests/python/test_dataset_memory.py::test_opening_does_not_expand_merged_pl`
