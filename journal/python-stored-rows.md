# Stored rows for Python

## Problem

In a realistic gene 77% of the cells are absent, and `scan()` also widens the others to int32 and to the longest vector. It
returned 181 bytes and took 58 ns per stored cell. The codec needs 4 ns, and the target is a quarter of the CPU time.

## Decision

`scan_batches()` runs one scan without context, and gives each batch the plan of a view of only that batch. So the
snapshot, the redaction, the filters and the site arrays are those of `scan()`. Only the last option was built.

| Option | Outcome |
|---|---|
| One scan per batch | The snapshots may differ |
| A rectangular array per batch | One multiallelic site widens every row, and each cell is copied |
| Views with BCF's codes | `genotypes > 0` would silently give a wrong answer |
| Views, converted in place to -1, -2 and allele indexes | Chosen. Without context, no two blocks share a row |

Rows of under 64 samples, or in another sample order, are copied. That threshold is not tuned.

## Results

`make bench NAME=one_query` with `--machines 12 --samples 5120 --gene-sites 4000 --genome-sites 2000 --dense-share 1`:
124 M stored cells in 25 batches, on 4 threads at a load of about 90. The three runs of a form were consecutive, not
alternated, and include the interpreter's start.

| | `scan` | `scan_batches` |
|---|---|---|
| Client ns per stored cell | 84.3, 61.8, 56.7 | 20.1, 18.1, 17.9 |
| The same, with machines down | 73.0, 69.0, 62.9 | 23.5, 24.3, 22.0 |
| Peak memory, GB | 2.1 | 0.6 |

The medians differ by 3.4 times, which misses the target. The rest has not been profiled, and neither a small query nor
batches of 20,000 samples had been measured. [The second pass](dense-outputs.md) has those.
