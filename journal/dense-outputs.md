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

[The performance page](../docs/performance.md#one-gene-or-one-genome) has the comparison with the release. Its two versions ran ten minutes
apart, under different loads. `-Ou` of 3.9 GB into a pipe was therefore repeated, three times in turn:

| Client, s | Release | Now |
|---|---|---|
| User time | 0.78; 0.87; 0.95 | 0.87; 0.99; 1.03 |
| System time | 0.87; 1.24; 1.45 | 0.98; 0.65; 1.01 |
| Elapsed | 4.2; 4.6; 6.9 | 4.3; 4.4; 4.5 |

So `-Ou` has about 1.1 times the release's speed, and misses its target. Finding the repetitions still costs a tenth of its user time.
The gain of splicing is smaller here than in its own two runs, and neither series had a core to spare for the reader. To a file, the
kernel takes 4 to 13 times the client's user time, which [direct I/O](#third-pass) removes.

## Third pass

The store has 25 batches of 20,000 samples and 968 M stored cells (`--gene-sites 8000`), and the same genomes. Version 0.2.0 and the current
one each had their own 24 nodes, on 4 cores with the client, and alternated 3 times. Caches were 16 MiB a node. `view` read a tenth of the gene,
and `-Oz` a twentieth. Files were on ext4. Uncompressed outputs had equal checksums. CPU seconds, user and system:

| Form | CPU of | 0.2.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|---|
| `-Ou`, 5.3 GB to a file | Client | 8.63; 5.38; 5.59 | 2.07; 1.89; 2.07 | 2.7 | 2 |
| `-Ou` into `cksum` | Client | 2.49; 3.07; 4.24 | 1.92; 2.66; 2.81 | **1.15** | 2 |
| `-Ob` | Client | 4.39; 4.45; 4.29 | 2.75; 2.77; 2.58 | **1.6** | 2 |
| `-Oz` | Client | 25.1; 25.6; 24.4 | 5.20; 6.28; 4.93 | **4.8**; user time 6.1 | 6 |
| Split PGEN | All | 4.66; 3.94; 4.23 | 0.99; 1.15; 1.11 | **3.8** | 4 |
| `count` | All | 2.92; 2.70; 2.32 | 0.290; 0.277; 0.263 | **9.7** | 10 |
| … masked | All | 12.7; 10.6; 11.9 | 0.266; 0.230; 0.258 | 46 | 40 |
| `--non-reference`, 3.8 M rows | All | 1.14; 0.79; 0.94 | 0.63; 0.78; 0.76 | **1.2**; client 1.4 | 3 |

The earlier 0.7 for `-Ou` was no regression: it compared system times under different loads. Before direct I/O, user times were equal
(0.87 to 1.01 s against 0.98 to 1.03), and system times were 1.7 to 3.3 s against 4.4 to 7.7. `count` and PGEN gained only from the longer gene,
probably because start-up weighs less; the benchmark's default gene is twice as long again.

| Change | By itself |
|---|---|
| A file continues with `O_DIRECT` after 64 MiB, from two buffers of 8 MiB | `-Ou`: 2.52, 4.21 and 4.31 s before; 2.07, 1.89 and 2.07 after. For 10.6 GB on busier cores, 14.3 and 13.2 before; 3.2 and 3.2 after. `-Ob`: 2.92, 3.24 and 2.73 before; 2.75, 2.77 and 2.58 after |
| The text matcher's trial accepts 1.16 instead of 1.10. Rows of 3 alleles had failed it, although their blocks take only 1.075 times libdeflate's size | User time of `-Oz`: 4.88, 4.15 and 3.97 s before; 3.74, 3.63 and 3.51 after. The size grew by 0.4%, to 0.95 of 0.2.0's. The real files were not measured again |

**Writing 3 GiB**, two runs of a test program, in CPU seconds: `writev` 2.3 and 2.9; after `fallocate` 1.2 and 2.0; with `RWF_DONTCACHE`,
which needs Linux 6.14, 0.66 and 0.68; `O_DIRECT` with its copy, in writes of 1 MiB 0.37 and 0.29, of 8 MiB 0.19 and 0.30, of 32 MiB 0.18 and 0.18.
A virtual machine that returns free pages to its host overstates the first figure. Direct I/O costs the next reader its cache, and would make
the writer wait for a slow disk. So short outputs stay cached, and the writer returns to the page cache once it has waited for more than
0.5 s and 1 s per GB. It opens the file a second time, because setting the flag would change a descriptor that the shell shares.

`one_query` then ran on that shape with commit 306e1cce alone, on 32 cores at a load of 125 to 530, and every answer was right. Ratios of medians:

| Measure | Target | Measured |
|---|---|---|
| CPU time of client and nodes with 3 machines down and repair paused ÷ healthy: PGEN; a genome; `--non-reference` | ≤ 1.3 in time | 0.93; 1.1; 1.3 |
| … `calls`; masked `--max-af`; `count`; masked | | **1.5; 2.5; 1.8; 2.4** |
| … `-Ou`; `-Ob`; `scan`; `scan_batches` | | **2.1; 2.5; 1.7; 2.0** |
| A peer's CPU time ÷ the client's, on one batch: BCF; `calls`; `count` | 4; 100; 2 | **1.7; 16; 1.4** |
| … a genome, which bcftools reads from a file of that sample alone | | 2.9 |
| Client's CPU time of `scan` ÷ `scan_batches` | 4 | **2.8** |

| Remaining miss | Profile | Attempt |
|---|---|---|
| `-Ou` into a pipe | The kernel has 57%: waking the reader 12%, clearing new pages 11%, copying the stored cells 7%, the pipe's lock 4%. The entropy decoder has 6% | In a test program, huge pages for the spliced cells and sleeping while the pipe is nearly full changed nothing: 0.15 to 0.29 s for 2 GB in all variants, with a third of the context switches |
| `-Ob` | Clearing new pages up to 38%, tokens 9%, matches 6%, Huffman codes 6%, copies 3% | A lower `--memory-limit` clears fewer pages, but decodes units repeatedly: at 1G, `-Ou` took 3 times the user time, and the nodes 7 times |
| `-Oz` | Before the change: clearing new pages 34%, libdeflate 12%, tokens 11%, matches 10%, formatting 8% | The trial's limit |
| PGEN | Clearing new pages up to 35%; no other function over 4% | None |
| `count` | The kernel 32%, mostly for the process's start; no function over 3% | None |
| `--non-reference` | The nodes take two thirds, and their profile is flat | None. It needs the carriers stored by sample, which is a new chunk |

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

A second model checked direct I/O with outputs of 67 to 361 MB on ext4. `-Ov`, `-Ou`, `-Oz0`, `-Oz1`, `-Ob0` and `-Ob` equalled the pipe's bytes. So did `-Ov` and `-Ou` with `>`,
`>>`, a longer existing file, a descriptor that the shell also wrote to, and tmpfs, and `-Ov` at sizes on and beside a multiple of 64 KiB. A region read through the
`--write-index` index equalled that through the index of bcftools. A full disk and `RLIMIT_FSIZE` gave exit code 1. After those, and after SIGINT, SIGTERM and SIGKILL,
bcftools refused each file. 400 random rows of 2 to 12 alleles and 9,000 samples inflated to the input's calls with `-Oz`, `-Oz1` and `-Oz9`. XFS was not tried.
