# D38: Compressed exports of a freeze differ in every run

Status: fixed.

- **Found by** the model that tested the part `consumers`.
- **Symptom.** 12 BCF exports of a freeze of two batches had 12 digests.
- **Cause.** Each row block was compressed by itself, and `cut_block` ends one at the rows that have arrived from every batch.
- **Fix.** `SegmentCompressor` regroups the records by their sizes alone, and compresses the segments in parallel.
- **Test.** `test_compressed_freeze_export_is_reproducible`.
- **Rejected.** Waiting for full blocks: their target size follows the slabs, and so the read sizes, the threads and the limit.
- **Cost.** `-Ob` of 120,000 samples with 4 threads, in 3 alternating runs on a loaded machine: 0.98–1.27 s before and 1.15–1.23 s after.

## Remainder at level 1

- **Symptom.** 2 of about 7,480 exports differed in a model's review. One repeated once in 72 runs, with equal decompressed bytes.
- **Cause.** Levels 1 and 2 of ISA-L 2.30's igzip hash the address of the `isal_zstream` in place of the bytes at offset 2 of the input.
  One block of 600 bytes had other output at 68 of 70,000 addresses. The addresses of the other buffers, and random bytes
  in any of them, changed nothing.
- **Fix.** Level 1 is libdeflate's, as the other levels are.
- **Test.** `Bgzf.CompressesEqualInputToEqualBytesInEveryThread`, which failed in 10 of 10 runs without the fix.
- **Rejected.** igzip's level 3 did not vary, but has [about libdeflate's speed and larger output](../bgzf.md#igzip-for-vcf-text).
  A library cannot reserve one address in every process.
- **Cost.** `fidelis-bgzf` on generated VCF, in 3 alternating runs at a load of 130. The times are each run's least, in ns per byte:

| VCF | igzip | libdeflate | Size against igzip |
|---|---|---|---|
| 4,000 samples | 2.5–3.2 | 3.8–5.0 | 0.91 |
| 4,000 samples, GT | 0.41–0.54 | 1.7–2.0 | 0.78 |
| 1 sample | 2.5–2.8 | 5.0–5.6 | 0.95 |

**Regression tests.**

- `tests/cluster/test_freeze_stability.py::test_compressed_freeze_export_is_reproducible`
