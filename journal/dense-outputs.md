# Dense outputs and genomes, second pass

## Problem

On realistic batches `view -Ou` had 0.9 times the release's speed, `-Ob` 1.3 and `-Oz` 4.5, for targets of 2, 2 and 6. A second genome of a
batch read 6 times its cells from the disks, for a target of 1.2, and `--non-reference` had not gained.

The store has 25 batches of 20,000 samples and 357 M stored cells, and one batch of 64 samples and 3.8 M rows, on 24 nodes. Client and
nodes shared 3 cores of a Zen 5 virtual machine at a load of 140 to 1,200. Versions alternated. System time varied up to 5 times between
equal runs, because the hypervisor takes free pages back, so most figures are user time.

## Rooflines

| Form | Floor | Before | Worst gaps, by profile |
|---|---|---|---|
| `-Ou`, client | The codec and the cipher: 4 ns a cell | 7.1, and 1.4 to 5 of system time | Clearing 1.4 GB of new pages, up to 43% |
| `-Ou` into a pipe | One copy, by the reader | Two copies of 56 bytes a stored cell | The writer's copy of absent cells |
| `-Ob` | That, and 11 literals a cell at 0.2 ns | 29 | Writing tokens 23%, the header 13% |
| `-Oz` | About 40 | | libdeflate, for the header and for rows of 3 or more alleles: 27% |
| `scan_batches()` | As `-Ou` | 14 | A scalar pass over PL, 6%; glibc's `malloc`, 8% |
| A genome, disks | Its cells: 8.9 MB | 55 MB | The other copy of the site columns |
| `--non-reference`, client | 7.5% of a whole genome's 0.6 s | 0.3 s | Each cell frame was decoded 3 times |

## Changes

| Change | By itself |
|---|---|
| Site pages no longer all count as large ([D71](bugs/D71-site-pages-count-as-large.md)) | A genome: 0.61, 0.74 and 0.67 s before; 0.56, 0.60 and 0.46 after. `--non-reference`: 0.28 to 0.31 before, 0.17 to 0.19 after |
| Scans of 131,072 or more sites all prefer the same copy of a site chunk. Shorter ones still choose at random, which spreads a hot gene | A second genome read 55 MB from the disks before, and 8.2 after, with caches of 256 MiB; one run each |
| `vmsplice` of absent cells into a pipe | 5.9 GB into `cksum`, two runs: system time 2.85 and 2.45 s before, 1.34 and 1.36 after; elapsed 8.1 and 6.9 s, then 4.2 and 4.6 |
| Literals by AVX-512 lookups, 64 at a time, joined into strings of 8 or 4 | Writing tokens ÷ the entropy decoder: 6.3 before, 3.1 after |
| Sample names go through the text matcher, after its usual trial | libdeflate had been 14% of `-Ob`, on one thread, and is gone from the profile. With the literals: 3.37 and 3.01 s before, 2.29 and 2.06 after, at equal size |
| Cells of 34 or more bytes of text get further matches | See below |
| `scan_batches()` tests for values after a vector's end with vectors, and converts only rows with a negative value | Not measured apart |

**Splicing.** A pipe, and whatever its reader splices it to, refers to the writer's pages for an unknown time. So only pages that are
never written again may be spliced: 128 slots of 32 KiB, one per pattern. Decoded cells cannot be, since their slabs are reused. Counting
the pipe's capacity does not make that safe, because a reader such as `pv` moves pages on without reading them. The last byte of each
run is copied, so no splice ends a record, and a killed writer still leaves incomplete BCF.

**Long cells.** 65 of 936 segments failed the trial, nearly all for rows of 3 or more alleles. libdeflate took a fifth of `-Oz` for their 224 MB.
Speed and size of the matcher, against libdeflate's level 4:

| Search in the rest of a long cell | 3 alleles | 4 or more | Hail, 100 samples | cyvcf2, 189 |
|---|---|---|---|---|
| None | 8.9; 1.14 | 7.0; 1.65 | 6.4; 1.18 | 4.7; 2.46 |
| Keys of 5 bytes at each offset | 3.1; 1.09 | 2.5; 1.25 | 3.1; 1.05 | 3.2; 1.26 |
| 6 bytes | 3.3; 1.07 | 2.7; 1.18 | 3.4; 1.04 | 3.7; 1.25 |
| 6 bytes, only at separators, extended backwards | 3.7; 1.08 | 2.8; 1.20 | 3.5; 1.17 | 3.9; 1.86 |
| 8 bytes at each offset, extended backwards (chosen) | 3.7; 1.055 | 3.0; 1.12 | 4.1; 1.04 | 4.2; 1.25 |

The trial on 16 KiB understates the matcher, so it now accepts 1.10 instead of 1.05. Hail's file then takes the matcher, and cyvcf2's,
1000 Genomes and the imputed file keep libdeflate.

## Results

[The performance page](../docs/performance.md#realistic-batches) has the comparison with the release. Its two versions ran ten minutes
apart, under different loads. `-Ou` of 3.9 GB into a pipe was therefore repeated, three times in turn:

| Client, s | Release | Now |
|---|---|---|
| User time | 0.78; 0.87; 0.95 | 0.87; 0.99; 1.03 |
| System time | 0.87; 1.24; 1.45 | 0.98; 0.65; 1.01 |
| Elapsed | 4.2; 4.6; 6.9 | 4.3; 4.4; 4.5 |

So `-Ou` has about 1.1 times the release's speed, and misses its target. Finding the repetitions still costs a tenth of its user time.
The gain of splicing is smaller here than in its own two runs, and neither series had a core to spare for the reader. To a file, the
kernel takes 4 to 13 times the client's user time; `O_DIRECT` is the next thing to try.

## Wrong guesses

- That packed PGEN had lost track of its slabs. The least limit had never counted the fields that predict GQ
  ([M36](bugs/M36-least-limit-omits-predictor-fields.md)).
- That `--non-reference` was bound by the format of its cell frames. Counting them showed the repeats.
- That longer keys would find fewer matches in text. They find longer ones.

## Not built

| Option | Why |
|---|---|
| Shorter windows for wide scans, which would halve their new memory | A window is 1 MiB of each tile so that the disks keep their rate. Tiles of this store are smaller than one window, so neither effect could be measured |
| Decoding adjacent tiles within the cache | Storing rows is 9% of `-Ou`'s user time here, which bounds the gain |
| One task for carriers and cells | The nodes take 115 ns a stored row, and no function has 5%. They decode every unit and select from every site page, since each has a carrier. 3 times the speed needs the carriers stored apart, by sample |
| Sharing the sample names between the manifest, the header and the `.psam` | Names are about a third of a PGEN of this store, and a tenth at 2 billion cells |

## Independent check

A model that wrote none of this compared `view -Ou` and `-Ov` in a pipe with a file, for 6 queries of 3 realistic batches of 6,000 samples, one with
`--memory-limit 48M`. The readers were fast, slow, behind a non-blocking descriptor, behind a pipe that they shrank to 4 KiB, splicing to a file, and
splicing to 40 further pipes of which the last were read after the writer's exit. All 72 outputs were equal. After a close or a SIGKILL the reader had a
prefix, and bcftools refused each cut BCF. `-Ob`, `-Oz`, `-Ob1` and `-Oz1` on a CPU with AVX-512 inflated to the same bytes with zlib.
