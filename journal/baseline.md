# Against the baseline

The tag `baseline` is commit 451bb98, the first with both scans on an erasure-coded cluster, the demo,
and the documents. The demo had passed before it; the lint and sanitizer stages of CI first passed on
a later commit.

`bench/scan_summary.py --samples 512 --sites 600000 --users 30` on an idle 32-core machine: 24 local
machines on a RAM disk, 1.4 billion cells. Three alternating runs; the median, and the range. The two
comparisons had different seeds and machines. Each commit has its own load driver, whose checksum is
cheaper in de2c6a6; the `view` rows do not involve it.

| | Baseline | 882383d | Baseline again | de2c6a6 |
|---|---|---|---|---|
| Stored | 6.23 GB, 2.181× one layout | 6.46 GB, 2.133× | 6.23 GB | 6.44 GB, 2.134× |
| Generating and loading, s | | | 52 (51-56) | 35 (35-35) |
| Regions, all fields, M cells/s | 496 (483-533) | 609 (580-630) | 468 (467-494) | 818 (805-829) |
| Regions, GT | 5,499 (5,349-5,898) | 6,028 (5,577-6,534) | 5,459 (5,455-5,524) | 7,748 (7,584-7,883) |
| Genomes, all fields | 115 (110-124) | 131 (131-140) | 117 (110-118) | 199 (195-200) |
| Genomes, GT | 248 (244-268) | 276 (239-289) | 258 (247-266) | 433 (428-437) |
| `view` of a gene, ms | 105 (97-122) | 117 (96-123) | 104 (97-132) | 76 (67-79) |
| `view` of a genome, ms | | | 80 (78-82) | 61 (61-63) |
| Healthy p99 at 30 queries/s: region, ms | 90 (85-92) | 96 (95-98) | 85 (82-85) | 63 (54-66) |
| Genome | 64 (63-70) | 58 (45-73) | 54 (52-60) | 36 (36-48) |
| Lookup | 44 (36-46) | 31 (30-32) | 46 (43-49) | 22 (21-22) |
| All classes | 95 (92-102) | 94 (94-98) | 108 (101-117) | 62 (57-63) |

The same at 8068b86, with seed 71:

| | Baseline | 8068b86 |
|---|---|---|
| Generating and loading, s | 57 (51-59) | 34 (32-37) |
| Regions, all fields, M cells/s | 430 (417-517) | 835 (761-840) |
| Regions, GT | 4,892 (4,798-5,780) | 7,511 (6,400-7,514) |
| Genomes, all fields | 116 (101-120) | 208 (183-211) |
| Genomes, GT | 257 (224-268) | 505 (434-507) |
| `view` of a gene, ms | 130 (130-138) | 57 (52-61) |
| `view` of a genome, ms | 83 (75-89) | 49 (49-50) |
| Healthy p99 at 30 queries/s, all classes, ms | 94 (92-101) | 65 (62-68) |

The baseline stores 0.68 to 0.72 times the generator's BCF at the codec's level. Gains that one machine
cannot show are in `hedging.md`, `placement.md` and `scale-runs.md`.

## 743ee19 against 0.1.0 and the baseline, through the CLI

The store is that of `bench/scan_summary.py --samples 512 --sites 600000`, with seed 1. The script
itself was not run: it does not time ingest apart from generating, or `view` of a variant. Each
comparison had its own idle 32-core AMD EPYC machine and three alternating runs. The table has the
median, and the range. Each run, with its own commit's `tests/harness` and `bench/loaded_store.py`:

1. Starts 24 local machines on a RAM disk.
2. Times `fidelis ingest` of five BCF files, one after another, and then `fidelis wait`. The older
   commit's generator wrote the files beforehand, and both commits read the same ones.
3. Restarts the nodes with uncapped disks and caches of a tenth of their data.
4. Takes the median of 15 runs of `fidelis view -Ou` for each of `-r chr17:43000000-43200000`,
   `-s S0000005` and `-r chr1:41205416-41205416`.

| | 0.1.0 (8c8f859) | 743ee19 | Baseline (451bb98) | 743ee19 again |
|---|---|---|---|---|
| Stored, GB | 6.435 | 6.430 | 6.229 | 6.430 |
| Ingest and transposition, s | 13.4 (13.3-15.9) | 12.9 (12.8-13.3) | 29.6 (29.0-30.9) | 12.8 (12.7-13.3) |
| `view` of a gene, ms | 52.4 (50.5-52.7) | 61.0 (60.9-62.8) | 113.5 (96.5-117.8) | 59.8 (59.3-59.9) |
| `view` of a genome, ms | 48.2 (47.0-48.4) | 48.9 (45.6-49.7) | 75.6 (74.2-76.4) | 45.5 (44.5-46.0) |
| `view` of a variant, ms | 32.3 (32.2-32.8) | 34.6 (34.5-35.9) | 49.0 (48.1-51.0) | 32.8 (32.0-35.2) |
| CPU time of the whole run, s | 424 (419-463) | 435 (427-437) | 911 (895-943) | 425 (416-431) |

The records of each query had the same checksum in all 12 runs. It omits the header and the INFO
column, because 743ee19 recomputes AF and merges INFO values differently.

Against 0.1.0, the gene is 16% slower and the variant 7% slower, both outside the ranges; the cause
was not investigated. The genome and ingest differ by less than 0.1.0's range. Against the baseline,
ingest is 2.3 times as fast, the gene 1.9, the genome 1.7 and the variant 1.5, and the store is 3%
larger. 0.1.0 already had those gains. These queries are small: a variant alone takes over half of a
gene's time, so they say little about the throughput of long scans.
