# D38: Compressed exports of a freeze differ in every run

Status: fixed.

- **Found by** the model that tested the part `consumers`.
- **Symptom.** 12 BCF exports of a freeze of two batches had 12 digests.
- **Cause.** Each row block was compressed by itself, and `cut_block` ends one at the rows that have arrived from every batch.
- **Fix.** `SegmentCompressor` regroups the records by their sizes alone, and compresses the segments in parallel.
- **Test.** `interfaces/compressed_freeze_export_varies.py`.
- **Rejected.** Waiting for full blocks: their target size follows the slabs, and so the read sizes, the threads and the limit.
- **Cost.** `-Ob` of 120,000 samples with 4 threads, in 3 alternating runs on a loaded machine: 0.98–1.27 s before and 1.15–1.23 s after.
- **What remains.** At level 1, 2 of about 7,480 exports differed in a model's review. One repeated once in 72 runs, with equal decompressed bytes. The other did not repeat, and its output was not kept. ISA-L's encoder is suspected.
