# W101: sgkit gives haploid samples a call rate of 0 on `open_dataset()`

Status: fixed.

- **Cause.** `call_genotype` had no attribute `mixed_ploidy`, and at least two values per call, so sgkit took the padding for a
  missing allele.
- **Options.** The stored ploidies ignore up to 10% of a sample's calls, so they cannot decide it. Always setting the attribute
  makes sgkit refuse diploid data. Always reading GT at the opening would move a cohort's scan into one process.
- **Fix.** A small dataset reads GT when it is opened, and gets the shape and the attribute of `read()`. In a large one, the
  attribute is a Dask reduction that runs on first use.
- **Remainder.** A large dataset of only haploid calls kept two values per call, so sgkit refused it. Opening now reads the first
  position, and continues chunk by chunk while all calls are haploid.
- **Cost.** One more scan of GT.
- **Test.** `tests/python/test_dataset_metadata.py`.
- **A second model** ran `sgkit.sample_stats()` and `to_zarr()` on 7.4 million diploid calls, with the deferred attribute.
