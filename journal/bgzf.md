# Cheaper BGZF

## Problem

libdeflate at level 6 takes about 21 ns per byte of BCF, or 220 per cell, and the rest of a scan about 10. The
goal was 6 times the speed at no more than 1.12 times the size, in standard BGZF.

## Decision

`-Ob` writes one DEFLATE block per FORMAT field of a record. Huffman codes that see only one field make up for
a match search that looks at little more than whole cells:

| Cells | Search |
|---|---|
| 3 to 8 bytes (PL, DS) | The latest equal cell, without a branch; longer matches and runs behind a rare branch |
| Others (GT, AD, DP, GQ, GP) | Runs, and hashes of 8 and 16 bytes; the step grows while nothing matches |

The code is scalar and compiled for x86-64-v2, so every CPU runs the same encoder. It keeps no trained tables:
codes are built per block, which costs a counting pass (a third of its time) but cannot mismatch the data.

libdeflate serves [most VCF text](#absent-runs-and-text), rows of fewer than 400 samples, and explicit levels. Its default level is now 4,
the lowest that stayed within 1.12 on every file. Records under 32 KiB can match their predecessor, which the
field encoder does not see. For them, one block in 32 is compressed both ways, and decides for the next 31.

## Measurements

`fidelis-bgzf FILE...` at -O3: CPU time of compression alone, three alternating runs, on a 32-core EPYC with a
load of 80 to 110. Speed is the ratio of the medians to level 6, and size the ratio to level 6.

| BCF | Level 6, ns per byte | Default | Speed | Size |
|---|---|---|---|---|
| Generated, 5 fields, 100,000 samples | 18.4-24.0 | 2.3-3.5 | 8.2 | 1.04 |
| 4,000 samples | 15.5-27.4 | 3.5-4.2 | 5.0 | 0.99 |
| 1,000 samples | 18.0-22.5 | 5.2-7.6 | 3.7 | 0.95 |
| 1 sample | 17.8-19.0 | 11.7-11.8 | 1.6 | 1.05 |
| Phased GT, 100,000 samples | 4.1 | 0.7 | 6.1 | 1.11 |
| Unphased GT, 20,000 samples | 3.0-3.8 | 0.6-0.8 | 4.2 | 1.10 |
| GT and DS, 20,000 samples | 3.9-4.1 | 1.0-1.3 | 3.8 | 1.12 |

Through the CLI the goal is missed. Release 0.1.0 was linked with only this change, and exported 40,000 samples by
400 generated sites, in alternating runs at a load of 260:

| `view -o FILE.bcf --threads 2` | CPU seconds, with start-up and decoding | Bytes |
|---|---|---|
| Release 0.1.0 | 4.58, 4.31, 4.19 | 76,985,901 |
| With the field encoder | 0.91, 0.91, 0.95 | 79,145,148 |

That is 4.7 times the speed at 1.03 times the size. [Sampled counts](#sampled-counts) were the next step.

The real files have few samples. "Widened" joins 8 to 100 of their rows into one, to see real values in records
over 32 KiB.

| Real BCF | Speed | Size | Widened: speed | Size |
|---|---|---|---|---|
| Glow, joint calls, 2,535 samples | 2.9 | 0.96 | 8.2 | 0.99 |
| Hail, joint calls, 100 | 1.3 | 1.03 | 7.0 | 1.04 |
| cyvcf2, joint calls, 189 | 1.2 | 1.03 | 4.5 | 1.10 |
| 1000 Genomes, phased GT, 2,504 | 1.1 | 1.04 | 5.8 | 1.10 |
| gwasurvivr, imputed, 500 | 1.2 | 1.06 | 4.1 | **1.20** |

Imputed dosages miss the size goal: their floats repeat in parts, which a search for whole cells does not find.

| VCF text: speed, size | Level 1 | 2 | 4 | 5 |
|---|---|---|---|---|
| Generated, 4,000 samples | 3.6, 1.26 | 2.2, 1.17 | 1.6, 1.06 | 1.4, 1.05 |
| Generated, 1 sample | 3.2, 1.18 | 2.0, 1.15 | 2.0, 1.08 | 1.3, 1.02 |
| Glow | 3.5, 1.28 | 2.2, 1.17 | 1.6, 1.08 | 1.3, 1.05 |
| Hail | 3.3, 1.19 | 2.1, 1.14 | 1.4, 1.08 | 1.0, 1.03 |
| cyvcf2 | 2.7, 1.15 | 1.8, 1.10 | 1.4, 1.05 | 1.2, 1.02 |
| 1000 Genomes | 2.2, 1.14 | 1.2, 1.10 | 1.1, 1.06 | 1.1, 1.03 |
| gwasurvivr | 1.8, 1.19 | 1.1, 1.15 | 1.1, 1.05 | 1.1, 1.04 |

## Rejected, and wrong guesses

| Option | Result |
|---|---|
| libdeflate at level 1 for BCF | Only 2.4 to 3.2 times the speed on generated rows, at 1.02 to 1.08 |
| The field encoder for small records too | Sizes of 1.83 on 1000 Genomes and 1.54 on gwasurvivr |
| Matches of any length, cut into parts of 258 bytes | GT grew from 1.11 to 1.24: each part repeats up to 13 bits of distance. Only runs are now unlimited |
| Runs taken without a search from 12 or 64 bytes on, in place of 24 | Sizes within 0.003 |
| A step that grows four times as slowly | Widened Hail 1.00 in place of 1.04, at 4.6 times the speed in place of 6.4 |

## igzip for VCF text

CPU time and size against libdeflate's level 6, for 20 MB of generated text in BGZF-sized blocks, under load:

| Text: speed, size | libdeflate 4 | libdeflate 1 | igzip 1 | igzip 2 | igzip 3 |
|---|---|---|---|---|---|
| 1 sample, 4 INFO keys | 1.5, 1.08 | 2.8, 1.18 | 6.1, 1.25 | 6.1, 1.24 | 3.3, 1.20 |
| 1 sample, 15 keys | 1.5, 1.09 | 2.7, 1.18 | 5.8, 1.26 | 5.7, 1.25 | 3.2, 1.20 |
| 4,000 samples | 1.7, 1.06 | 3.9, 1.26 | 6.9, 1.40 | 7.0, 1.38 | 4.3, 1.30 |
| 4,000 samples, GT | 1.3, 1.08 | 2.3, 1.15 | 10.2, 1.48 | 11.1, 1.48 | 1.6, 1.43 |

The default stays at level 4: compressed text is written to be kept, and igzip's files exceed the limit of 1.12 by far.
Whoever asks for level 1 wants speed, so that level became igzip 2. [D38](bugs/D38-compressed-export-varies.md) undid that,
because its output varies.

## Sampled counts

Counting and writing tokens were half of `view -Ob`, and sorting the symbols 4%. The encoder alone on 24 MB of
generated rows of 20,000 samples; the least of 9 passes, alternating, at a load of 100 to 200:

| Version | ms | Relative time | MB |
|---|---|---|---|
| Before | 39.9 | 1 | 10.09 |
| Codes from about 2,048 sampled tokens, a radix sort, and BMI2's shifts | 29.6 | 0.74 | 10.29 |
| Each PL cell encoded both as a match and as literals, and selected without a branch (dropped) | 43.8-46.3 against 54.0-56.4 | 0.81 | 10.29 |
| One branch per PL cell, and up to 8 literals a write | 38.6-40.6 against the same | 0.72 | 10.29 |

Wrong guess: that mispredictions bounded PL, of which 35% of the cells match. The branchless loop has twice the
operations, which a core that shares its units cannot hide. The last row's gain over the second is within the noise.

Through the CLI into a RAM disk, with the nodes' time, that was 5.0 times the release's speed at 1.05 times its size.
A matched PL cell takes about 21 bits and one of literals 25, so the search now stops after 1,024 cells if under a
quarter of them matched, and looks only for runs from there.

| `fidelis-bgzf`: speed over level 6, size | Always searching | Stopping |
|---|---|---|
| Generated, 5 fields, 20,000 samples | 7.7, 1.04 | 11.0, 1.08 |
| `--realistic`, 5,000 samples | 6.7, 1.01 | 8.0, 1.04 |
| GT and DS, 20,000 samples | 3.9, 1.11 | 4.2, 1.11 |
| Hail, widened to 5,000 samples | 5.1, 1.00 | 4.8, 1.00 |
| gwasurvivr, the same | 4.2, 1.13 | 4.5, 1.13 |

`decode_speed --sites 2500 --queries 1 --fields all --readers bgzf --release DIR` then gave 27.8 M cells per core-second
(26.9-29.8 in three alternating runs; 26.5 with AVX2) against the release's 4.4: 6.3 times its speed at 1.09 times its size.

GT and DS have few tokens and many matches, so neither change affects their sizes. Literals by
AVX-512 table lookups would save an estimated 15%, and were not tried.

## Absent runs and text

In a gene of 25 separately called batches, 77% of the output cells are absent. A review's prototype registered the addresses of
constant rows, and compressed those once. Whether a row had such an address depended on a cache, so the output would have too.

- **Repetitions are found by content.** A batch's cells are compared with themselves, shifted by one cell. `OutputBuffer` keeps a run
  as pieces of at most 64 KiB that share their bytes, in 32 sizes, and each thread caches their BGZF blocks. So batches of unequal
  sizes hit that cache too.
- **Text gets one match per sample,** with the latest one that has the same first 16 bytes, or else 8. Each segment first compares that
  with libdeflate on 16 KiB. Without the trial, real files of 100 to 2,504 samples grew by 1.18 to 1.67 times; with it they keep libdeflate.

Client user seconds for 25 realistic batches of 20,000 samples with `--unlisted reference`, to /dev/null, on 4 threads of a loaded host:

| | `-Ou` | `-Ob` | `-Oz` |
|---|---|---|---|
| 350 M stored cells, one run: before | 3.1 | 13.1 | 154 |
| Repetitions, and the prototype's matcher | 3.4 | 10.2 | 35.7, at 1.052 times the size |
| Comparisons and literals without branches, fewer bits for unused symbols, repetitions without libdeflate | | 10.0, at 0.995 | 30.9, at 0.993 |
| 30% of that, three alternating runs: before | 0.88-0.95 | 3.2-3.8 | 37.4-37.7 |
| Afterwards | 0.95-1.02 | 2.7-3.1 | 7.9-9.2 |

That is 4.5 and 1.3 times the speed for targets of 6 and 2. `-Ou` takes a tenth more, probably for the comparisons. In a profile of `-Ob`,
clearing new pages took 27%, writing tokens 22% and matching 7%. Not built: decoding adjacent tiles within the cache, which the review
measured at 1.2 times for `-Ou`, and `vmsplice`, for which the shared bytes would have to outlive the pipe's reader.
