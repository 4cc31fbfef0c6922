# Every field twice, or GT only

## Problem

The position-major layout is almost half of the stored bytes, and GT is about 2% of it. `ingest --position-fields GT` keeps the second copy of GT alone. The question is which of the two should be the default.

## Measurements

`python bench/position_fields.py --cells 2e8`: 2,048 generated samples by about 95,000 sites with GT:AD:DP:GQ:PL, 24 machines, warm caches, on a shared machine at load 50. Times are the least of three runs of the whole `view` process, and every answer was compared between all four states.

| | Every field twice | GT only twice |
|---|---|---|
| du ÷ BCF | 0.755 | 0.417 |
| du ÷ one layout | 2.19 | 1.21 |
| Gene region, all fields | 16.5 MB, 0.19 s | 104.6 MB, 0.39 s |
| Gene region, GT | 0.84 MB, 0.08 s | 0.84 MB, 0.09 s |
| One variant, all fields | 1.2 MB, 0.05 s | 53.4 MB, 0.27 s |
| One genome, all fields | 4.6 MB, 0.08 s | 4.6 MB, 0.11 s |
| 3 machines down: region, all fields | 27.5 MB, 0.24 s | 250.0 MB, 0.67 s |
| 3 machines down: region, GT | 3.7 MB, 0.09 s | 4.5 MB, 0.12 s |
| 3 machines down: one variant | 7.8 MB, 0.08 s | 129.0 MB, 0.33 s |
| 3 machines down: one genome | 4.6 MB, 0.08 s | 9.7 MB, 0.13 s |
| Repair of 3 machines: bytes read ÷ bytes lost | 203 ÷ 98 MB = 2.1 | 1,093 ÷ 53 MB = 20.6 |

The same command after the codec's second round, with tiles of 64 samples, at a load of about 90.

| | Every field twice | GT only twice |
|---|---|---|
| du ÷ BCF; ÷ one layout | 0.784; 2.14 | 0.444; 1.21 |
| Gene region, all fields | 16.8 MB | 57.3 MB |
| Gene region, GT | 0.93 MB | 0.79 MB |
| One variant, all fields | 2.4 MB | 39.8 MB |
| One genome, all fields | 1.3 MB | 1.3 MB |
| 3 machines down: region, all fields | 51.3 MB | 184.8 MB |
| 3 machines down: region, GT | 9.8 MB | 16.8 MB |
| 3 machines down: one variant | 27.9 MB | 133.1 MB |
| 3 machines down: one genome | 1.3 MB | 1.3 MB |
| Repair of 3 machines: bytes read ÷ bytes lost | 301 ÷ 106 MB = 2.8 | 850 ÷ 49 MB = 17.3 |

## Decision

Every field stays twice by default. With the predictive codec both layouts and parity are already smaller than the BCF, so the option would save 45% of a cost that is acceptable, and it would make the main job read 3 to 6 times the bytes, a lookup 17 to 44 times, and a repair 6 to 10 times per lost byte.

The design expected a region read from sample-major chunks to cost under 2 times the bytes. In the first run it is 6 times, because this gene has about 4,000 sites and a sample-major segment at this tile width has up to 8,192, and because each sample's piece is rounded to 4 KiB pages. A gene at full density has 40,000 sites and comes closer to the design's figure; that was not measured.

The option suits a batch that the codec cannot shrink and whose other fields are read by sample.
