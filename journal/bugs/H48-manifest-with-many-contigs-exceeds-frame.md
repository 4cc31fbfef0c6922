# H48: A batch with one haploid sample on 3,366 contigs cannot be committed

- **Found by** a model that tested the part `requests`.
- **Symptom.** With 20,000 samples, the commit failed with "frame too large: message_size=67854781" after all chunks
  were written, in 2 of 2 runs.
- **Cause.** `PloidyZone.ploidies` has one byte for each sample if any differs, and `CommitBatchRequest` carries the
  manifest uncompressed.
- **Fix.** The manifest travels compressed, as it is stored, and may decompress to 1 GiB. The client checks both limits and names them.
- **Test.** `test_haploid_sample_on_all_contigs_is_accepted`.
- **Cost.** The commit compresses the manifest twice. Coordinators and clients hold this batch's manifest as 67 MB.
- **Options.** Sharing equal ploidies between zones would shrink it, but not a large header (D7).

**Regression tests.**

- `tests/cluster/test_ingest_limits.py::test_haploid_sample_on_all_contigs_is_accepted`
