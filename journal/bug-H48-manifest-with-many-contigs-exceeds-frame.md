# H48: A batch with one haploid sample on 3,366 contigs cannot be committed

Status: open.

- **Found by** a model that tested the part `requests`.
- **Symptom.** With 20,000 samples, the commit failed with "frame too large: message_size=67854781" after all chunks
  were written, in 2 of 2 runs.
- **Cause.** `PloidyZone.ploidies` has one byte for each sample if any differs, and `CommitBatchRequest` carries the
  manifest uncompressed.
- **Fix.** None was tried. The manifest could travel compressed, as it is stored.
- **Test.** `review/haploid_sample_on_all_contigs_is_refused.py`, which is expected to fail.
