# A genome by column

## Problem

One sample's genome has up to 600 M rows of about 15 bytes of cells, so its cost is per row. The Genome target asks
for 3 times the rows per core-second of 0.1.0. In 0.1.0's `view -Ou` with 4 INFO keys, the writer took 27% of the
client's time, site columns 23%, the tile codec 19% and the kernel 10%.

All figures here were taken at a load of 70 to 400 on 32 vCPUs of a Zen 5 EPYC, where a loop of three loads and a
store took 0.7 ns. Times varied by a third between runs, so most changes were steered by their share of a profile,
relative to the tile codec, which did not change.

## Decision

`ColumnBatch` holds the output rows of one batch by column, and serves BCF, VCF and the arrays. INFO is decoded into a
column per key, so AC, AN and AF are replaced without parsing a pair. Pages whose records disagree on the order of
their keys, or repeat one, stay by site.

| Change | Case | Before | After |
|---|---|---|---|
| INFO by key; counts computed once per distinct genotype | BCF, 4 keys: writer ÷ tile codec | 1.43 | 1.01 |
| Adjacent computed keys in one column | The same | 1.01 | 0.76 |
| The fields of a site adjacent, written by three shuffles; fixed words packed in vectors | The same | 0.76 | 0.50 |
| The block's worker decodes the site columns; one task decodes the positions of 8 pages | BCF, samples of the whole client, 4 and 15 keys | 13,462; 16,940 | 12,592; 14,917 |
| Columns joined one at a time, in tiles of 128 rows | BCF, 15 keys: samples of the join | 2,700 | 2,400 |
| The row loop compiled for AVX2 and AVX-512, with a prefetch of the output | BCF, 4 keys: the loop's share | 9.8% | 5.0% |
| INFO text by column, floats in vector registers | VCF, 15 keys: share of formatting floats | 28% | 16% |
| Arrays: a table by type descriptor in place of branches | Python `scan`, 15 keys: samples of measuring and converting | 2,790 | 1,735 |
| Arrays created on first use | Python, 4 keys: ns per row on the calling thread; `scan`, `read` | 75; 63 to 150 | 25; 4 |

`genome_speed --samples 64 --threads 4`, two alternating runs, with site chunk format 2 and before the last BCF and
VCF changes. Nanoseconds per row, client + nodes:

| | 4 keys, 20 M rows: 0.1.0 | Now | Ratio | 15 keys, 9.5 M rows: 0.1.0 | Now | Ratio |
|---|---|---|---|---|---|---|
| `view -Ou` | 226 + 17 | 142 + 14 | 1.56 | 458 + 51 | 264 + 42 | 1.67 |
| Python `scan` | 552 + 15 | 239 + 13 | 2.25 | 1,225 + 39 | 422 + 38 | 2.74 |

Three later runs with every change gave `view -Ou` 1.30 and 1.66 times, at 161 to 178 and 257 to 289 ns, and `-Ov`
1.34 and 1.51 times. One scan reached 0.31 to 0.50 of four concurrent ones, which under that load means little; its
control thread took 2 to 3% of the client's CPU time.

Short scans gain less, because start-up and new pages weigh more, and because Python then fills its site cache. One run
of 1.4 M rows with `FIDELIS_SIMD=avx2` gave `-Ou` 1.35 and 1.51, `-Ov` 1.09 and 1.30, and Python `scan` 1.22 and 1.80.
Two runs of 0.9 M rows with 15 keys and 3 of 12 machines down gave `-Ou` 0.75 and 1.70; repair ran beside the first.

A program that reads every ID and allele pays for their `str` objects on its own thread, 50 to 60 ns a row; its
ratio was 1.65 and 2.15 on 3 M rows. `read` reached 1.0 and 1.8 there, with up to a third of its time in clearing pages.

## Why the target is missed

The profile is now flat: with 4 keys no function has more than 6%. The tile codec takes 29%, the writer 16%, site
columns 13%, the kernel 11%, and allocation, `memset` and `memcpy` 13%. The codec, the transport and the nodes alone
take about 75 ns of 0.1.0's 243, so even free site columns and a free writer would give only about 3.2 times.

Of the codec's time, under half decodes values. The rest decodes, checks and compares the shapes of each field and
row, and scatters cells through an address per field and row. A decoder that writes one sample's records by format
would remove most of that, and about 12 ns of laying out those addresses. It was not built.

## Wrong guesses

- I expected the columns of a page, which are equally aligned, to overflow a cache set when 16 are read row by row.
  Joining them one at a time gained only a tenth: the join is bound by its unaligned stores.
- Copying one sample's cells without a branch, and the rows of other shapes afterwards, raised `store_rows` from 3.9%
  to 5.2% of the profile. It was reverted.
- A float formatter without branches gained nothing by itself. It is bound by the latency of its arithmetic, which
  only the vector form hides.
- I suspected again that speculative store bypass was disabled. Stores with dependent addresses took 0.66 ns, and
  stores with dependent data 0.75.

## `--non-reference`

A Carriers task per tile decodes GT on the node, and returns the gaps between the sites with a carrier. The scan then
selects only those sites, as for a list of regions, and the cost model sends Cells and Sites tasks for them.

| Option | Verdict |
|---|---|
| Decode GT in the client | Not built. It keeps GT's cost in the client, and the other fields' pages would be a fifth of 0.1.0's bytes with 4 keys |
| Count ALT alleles, which needs no shapes | Not built. It cannot tell `./.` from `./1` or from a record without GT, and missing calls are as frequent as carriers in a large batch |
| Carriers across batches | Not built. A row is returned if any batch has a carrier, and the batches number their sites differently |

| The same runs | 4 keys, 10% of rows | 15 keys, 8% of rows |
|---|---|---|
| Client CPU, ns per stored row: 0.1.0, now | 199, 45: 4.4 times | 374, 65: 5.7 times |
| Received bytes per stored row | 11.3, 1.47: 7.7 times | 26.6, 2.52: 10.5 times |
| With the nodes' CPU | 215, 153: 1.4 times | 412, 228: 1.8 times |

The client's cost and the bytes follow the share of returned rows. It is 8 to 10% in these batches of 64 samples, and
would be about 3% in one of 20,000. The nodes' cost does not fall with it: every codec unit has a carrier, so they
decode GT twice and all other fields once, 55 ns, and select from every site page, 53 ns with 15 keys.

Cell frames of 4,096 sites held only 400 carriers, and `encode_cell_frame` with zstd took 15% of the nodes' time.
Frames of up to 65,536 sites for one sample, and planes copied without a `resize` per row, made that 6%.

## Rows of 25 batches

Merged rows are still built one at a time. With 25 batches that each list a quarter of 60,000 sites, `view -Ou` took
0.82 to 0.87 CPU seconds for one sample of each, and 2.4 to 2.9 for 200. 0.1.0 took 0.53 to 0.59 and 2.2 to 2.3. Comparing INFO
values across batches was a fifth of the first. That is about 2 µs per record, against
200 µs to decode a record of 20,000 samples. Sources are now skipped once no value still agrees, and blocks of under
128 sites keep INFO by site, since allocating and filling vectors took 6% of the second case.

A second comparison, with 30,000 sites, still gave 1.27 to 1.32 times the CPU time of 0.1.0 for one sample of each batch,
and 1.06 to 1.17 for whole batches. The changes, under a load of 60 to 160:

| Change | Case | Before | After |
|---|---|---|---|
| Pages of several batches get INFO by site; rows of up to 16 samples per batch have one run per field; identical records share a row key | One sample of each, CPU seconds | 0.338 | 0.274 |
| Missing cells shorten a block only when memory is scarce, where they had always divided it by 4; adjacent missing runs are written as one; the next short row is prefetched | 200 samples, user-mode samples of `mi_malloc`; of `memmove` | 735; 1,867 | 407; 759 |
| A source's INFO is read only until every agreeing key has been seen | One sample of each, samples of `InfoMerger` | 419 | 374 |

`merged_view --threads 4`, medians of 5 alternating runs under load, client CPU seconds. The library of 0.1.0 ran in a
`fidelis-load` that was patched to accept contigs without a number. Other runs of `view` differed by up to 0.08 in the ratio.

| 25 batches of | `view -Ou`: 0.1.0 | Now | Ratio | 8 library scans: 0.1.0 | Now | Ratio |
|---|---|---|---|---|---|---|
| 200 samples | 1.012 | 0.912 | 1.11 | 0.751 | 0.814 | 0.92 |
| The same, one selected of each | 0.267 | 0.274 | 0.97 | | | |
| 1,024 samples, one gene | 0.385 | 0.384 | 1.00 | 1.942 | 1.759 | 1.10 |
| The same, only GT | 0.148 | 0.145 | 1.02 | 0.224 | 0.245 | 0.91 |

`view` now costs about what it did in 0.1.0, which merged no numeric INFO. With wide rows, the decoders and TLS take most of
the time in both versions. The two slower library cases were not profiled.

Raising the minimum block size per batch from 64 to 256 KiB gained nothing. Prefetching the next site's INFO and row
addresses gained nothing either (0.275 and 0.282 seconds), and was reverted.

## Memory

With `--memory-limit 1G`, 32 threads, 15 keys and a reader that starts late, the peak RSS was 265 and 400 MiB for BCF
of 2 and of 22 contigs (9.5 M rows), 354 and 475 for VCF, and 93 and 285 with `--non-reference`.

## At ca17bda

`genome_speed --rows 8e6 --threads 8`, 32 samples and 4 keys, three alternating runs. Servers of two interrupted benchmarks were probably
still running. Against 0.1.0's CPU time: `-Ou` 1.52, `-Ov` 1.35, Python `scan` 2.19. `--non-reference` had 2.64 in the client, 5.47
in bytes and 1.03 with the nodes. One scan reached 0.47 of four. The run was stopped before the 15 keys.
