# M11: `view --split-alleles` exceeds its memory limit

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** 1,057 MiB at a limit of 128M, with 30 ALT alleles per site.
- **Cause.** Blocks were sized by their stored rows.
- **Fix.** `RowSizeModel` counts a row for each ALT allele of each site. A mean over earlier blocks would miss a sudden change.
- **Tests.** The regression test below, which now takes 68 MiB, and `test_split_view_of_many_alleles_after_biallelic_sites` in
  `tests/python/test_memory_limit.py`.
- **Cost.** The control thread reads the allele counts of a split scan's sites several times.

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_split_view_fits_limit`
