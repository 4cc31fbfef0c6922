# One sample without a shape and an address per field

## Problem

After [the column batch](column-batch.md), one sample's `view -Ou` reached 1.3 to 1.7 times the rows per core-second of 0.1.0, and the
target is 3. A row's 12 bytes of cells had 80 bytes of shapes and addresses in the slab, and 100 bytes of shape columns in the codec.
A block of 4,096 rows touched about 3 MB, so nearly every pass missed the second-level cache of 1 MB: filling the codec's shape
columns took 5 ns for 64 bytes.

The changes were steered at a load of 40 to 150 on 32 vCPUs, by callgrind's instructions per row with AVX2, and by perf's samples.
The batch had 32 samples and 4 INFO keys.

## Options for the codec's output

| Option | Verdict |
|---|---|
| Runs of rows with equal shapes in all fields | Not built. The generator's shapes follow the allele count, but in real files DP and PL change between int8 and int16 every few sites |
| A fixed-width column per field | Not built. The BCF writer would gather 5 columns a row, and strings have no width |
| A slot per site, with the shapes of the site's format | Chosen. The planes of all fields are transposed into 16 bytes a row, and a table per format shuffles them into BCF's types. The shapes are still compared with the site chunk's, as one vector a row |

Sites with floats, 32-bit integers or strings, and selections of more than 16 fields, use the former loops. GT:DS therefore gains
only what the writer does.

## Each change

| Change | Instructions per row: before | After |
|---|---|---|
| Slots in place of a shape and an address per field | 71, and 89 bytes cleared | 8 |
| Transposition and shuffles in place of a scatter per field | 113 | 75 |
| GT's bits gathered once into a word per site, for the calls and the output | 37 | 23 |
| The depth predictor's loop keeps only its recurrence | 41 | 18 |
| The joiner writes into the records, and copies 32 bytes where a branch on 16 was mispredicted at multi-allelic sites; AC, AN and AF stay a dictionary | 171 | 111 |
| A field whose shapes follow from the allele counts gets no shape columns. Fields of real files whose type varies do not gain | 73 | not counted apart; 7% of the workers' samples before it |

The first four rows together took the client's user time from 143 to 129 ns a row, and the fifth to 113. The samples of the depth
predictor did not fall with its instructions: its recurrence bounds it.

| Other change | Before | After |
|---|---|---|
| Python creates the names and dimensions once per layout: ns per row on the calling thread | 25 | 17 to 22 |
| The Carriers operator reads GT's words, together with the uniform fields: the nodes' ns per stored row of `--non-reference`, 4 and 15 keys | 146; 179 | 100; 117 |
| Arrays: cells of up to 8 numbers by table, and the usual alleles and filter without a branch | | not measured apart |

## Wrong guesses

- I expected the slots alone to take a third off the client. They took a tenth, because the descriptors that check the shapes read
  the same cold columns again.
- I took `mi_malloc`, at 4% of the profile, for too many calls. A block makes 213, and each takes about 100 ns, since its free list
  leads to a line that is not in the cache. No caller makes more than 12, so they stayed.

## Results at c553315

`genome_speed` on a 32-vCPU Zen 5 machine that also ran both clusters, from tmpfs; medians of 3 alternating runs. Tests were still running when
the first began. Rows per core-second ÷ 0.1.0's, with the nodes; AVX-512, and AVX2 in parentheses. The C++ arrays have no counterpart in 0.1.0's benchmark.

| Rows, samples, threads | CLI: 4 keys | 15 keys | Python `scan`: 4 keys | 15 keys |
|---|---|---|---|---|
| 40 M, 8, 32 | 2.13 (1.99) | 2.28 (2.13) | 2.64 (2.49) | 3.08 (3.27) |
| 40 M, 8, 4 | 2.24 | 2.38 | | |
| 6 M, 64, 32 | 1.74 (1.87) | 1.95 (1.88) | 2.08 (2.13) | 2.54 (2.49) |
| 6 M, 64, 4 | 2.09 | 2.18 | 2.52 | 3.27 |

| `--non-reference`, 6 M rows of 64 samples | 4 keys: 32; 4 threads | 15 keys: 32; 4 threads |
|---|---|---|
| 0.1.0's client CPU ÷ now | 2.4; 3.4 | 3.3; 4.4 |
| Bytes | 6.6 | 9.0 |
| With the nodes | 1.3; 1.2 | 1.7; 1.7 |

The same batch in one part instead of 4, and 50 minutes of commits earlier, gave 7.4 and 10.3 for the bytes. I did not find out which of the two matters.

## Why the Genome target is still missed

With 4 threads and 4 keys, 0.1.0 takes 235 ns a row, so the target allows 78. The client takes 93 and the nodes 13.5. Leaving out one stage at a
time, on the 40 M rows; the client's ns per row, in two runs:

| Scan | 4 keys | 15 keys |
|---|---|---|
| `view -Ou`, 4 threads | 90, 101 | 135, 148 |
| Without a writer (`fidelis-query-library`, blocks) | 75, 73 | 118, 137 |
| `--no-info` | 79, 75 | 79, 81 |
| `--no-info --fields GT` | 64, 64 | 63, 61 |
| `view -Ou`, 16; 32 threads | 106; 125, 130 | 177; 192, 240 |

So a free writer would give 2.7 times with 4 keys, and no single stage stands between 2.2 and 3. The profile has the codec at 25%, the writer 21%, site
columns 16%, the kernel 12%, the pipeline 9%, allocation 6%, TLS and checksums 6%, and `memset` and `memcpy` 5%; no function has over 7%. With 32 threads
the same rows take a third more CPU time. By my count a block still touches about 2 MB, twice the second-level cache; I did not
separate that from cores that share their units. The next step would be to decode and write site columns 512 rows at a time, in reused memory.

`--non-reference` needs 10 times in the client while it returns 8 to 10% of the rows, and a returned row costs more than one of a dense scan, because it passes through a cell
frame and a second packing. With the nodes, 4 times allows about 35 ns a stored row. The entropy codes of a unit have no access by row, so a node decodes every cell,
which alone is about 23 ns, and it then selects from every site page and compresses the frames: 79 ns in all with 4 keys. One task for carriers and cells, and frames
by format, were not built; by the profile they would save about a fifth.

## At full size

On an idle machine of the same kind, with 12 servers, 8 samples, 8 parts and 32 threads. Every byte of both BCF outputs was compared with the
generator's, healthy and with 3 machines down; the timed runs wrote to `/dev/null`. Nothing failed, and the peak RSS did not grow with the length.

| | 607 M rows, 4 keys | 101 M rows, 15 keys, `--memory-limit 1G` |
|---|---|---|
| Ingest and second layout, s | 174 | 39 |
| `view -Ou`, s | 3.7 to 4.0 | 1.3 to 1.4 |
| With 3 of 12 machines down | 12.6 to 13.2 | 2.8 to 2.9 |
| C++ arrays, s; with 3 down | 5.0 to 5.1; 13.6 to 14.2 | 1.5 to 1.7; 3.1 to 3.2 |
| `--non-reference`, s; with 3 down | 12.3 to 12.6; 13.0 to 13.2 | 2.3; 2.8 |
| Peak RSS of the CLI, MiB | 747; 494 for BCF and VCF with `--memory-limit 1G` | 763 |

With machines down, the nodes take 160 ns a row instead of 18. They decode position-major units, whose vectors have 64 lanes for these 8 samples. With 8 samples
`--non-reference` returns so many rows that it takes 3 times as long as the whole genome; I did not profile that.
