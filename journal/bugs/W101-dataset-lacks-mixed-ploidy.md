# W101: sgkit gives haploid samples a call rate of 0 on `open_dataset()`

Status: fixed.

- **Cause.** `call_genotype` had no attribute `mixed_ploidy`, and at least two values per call, so sgkit took the padding for a
  missing allele.
- **Options.** The stored ploidies ignore up to 10% of a sample's calls, so they cannot decide it. Always setting the attribute
  makes sgkit refuse diploid data. Always reading GT at the opening would move a cohort's scan into one process.
- **Fix.** A small dataset reads GT when it is opened, and gets the shape and the attribute of `read()`. In a large one, the
  attribute is a Dask reduction that runs on first use.
- **Limit.** A large dataset of only haploid calls keeps two values per call, so its ploidy is mixed, and sgkit refuses it.
- **Cost.** One more scan of GT.
- **Test.** `tests/python/test_dataset_metadata.py`.
