# The carrier section, and `calls` on it

**Problem.** `calls` decoded every cell on the nodes to return 1.9% of them, after a counting pass. With a tile's position-major chunk
lost, each 64 MiB fetch decoded the same sample-major unit again. A review's prototype stored each tile's carriers as a tile of 64
lanes, which cut a gene's disk bytes from 3.8 to 0.18 GB. [The format](../docs/internals/format/sparse-chunk.md) keeps that encoding.

## Format

`fidelis-codec` on `fidelis-generate --realistic --samples 20000 --sites 16000 --genes 1`, which has 1.86% carriers; single runs on a
loaded host. All figures on this page are from before rare alleles were separated by allele.

| Tiles per chunk | % of sample-major | Bytes per carrier | Decoding, ns per carrier | Parts; merge, ns per cell | Chunks per gene of 500,000 samples |
|---|---|---|---|---|---|
| 1 | 3.47 | 3.76 | 17.9 | 14.3; 3.3 | 1,975 |
| **17** | 3.33 | 3.63 | 11.4 | 12.3; 1.7 | 125 |

The merge decodes and encodes the carriers again, so that a site's are contiguous and its columns are stored once.

**Wrong guess: one size limit for the whole section.** The real files are small call sets, and a far larger share of their cells are
carriers. Each would have had no section. So rare and common carriers have separate extents, and a large section keeps the rare one.

| File | Samples | Carriers | Rare, % of sample-major | Common |
|---|---|---|---|---|
| Generated | 20,000 | 1.9% | 0.24 | 3.1 |
| `cyvcf2_joint` | 189 | 21% | 2.0 | 35 |
| `hail_joint` | 100 | 20% | 0.7 | 41 |
| `glow_joint`, its 16 complete sites | 2,535 | 31% | 1.0 | 37 |
| `gwasurvivr_imputed` | 500 | 6.2% | 3.0 | 39 |

The limit of 1/16 does not by itself keep a store within 2.2 times one layout. The generated batch takes 2.105 without sparse chunks,
but a batch whose layouts have equal sizes takes 2.18.

**Wrong guess: rare and common sites.** With that split, masked `--max-af` still read 76% of the disk bytes of all calls. A rare allele
at a multi-allelic site with a common one needs a common page, and a second round trip. The split is now by allele. In a test with
2,560 samples and 300 sites, that and a higher threshold for reading common pages ahead cut `--max-af 0.005` from 90,112 to 32,768 bytes.

## Client

- A request covers one batch's records up to the end of a 4,096-site unit, and serves several fetches. A task compresses one frame per
  fetch, so its result waits compressed. The prototype enlarged the fetch instead, which took 1.2 GB for 0.7.
- Fetches are decoded one at a time, in parallel across chunks, so that each chunk's cursor keeps the block that two fetches share.
- Without counts, each page's capacity is divided among its requested sites. A fetch can exceed that estimate by a page per chunk, so
  a memory limit without room for those pages keeps the counting pass.
- Tasks serve a selection of less than 1/16 of a chunk's samples. That threshold is an estimate from the sizes, not a measurement.

`bench/one_query.py --machines 12 --batches 6`, 470 M stored cells on 4 cores of a loaded host. Ranges of 3 runs into a file, in CPU ns
per cell; the two versions ran one after the other, not alternately.

| Query | Before: client; nodes | After | Disk bytes per cell: before | After |
|---|---|---|---|---|
| `calls` | 4.57; 8.87 (medians) | 3.8–5.0; 0.25–0.36 | 2.1 | 0.068 |
| `calls`, into a pipe | 4.27; 8.23 (medians) | 2.8–3.1; 0.27–0.28 | 2.0 | 0.068 |
| Masked `--max-af` | 0.91–1.23; 13.0–15.3 | 0.80–0.83; 0.21–0.25 | 3.8 | 0.052 |
| `calls`, 3 machines down | 4.3–7.0; 25.5–29.9 | 4.0–6.2; 3.0–3.4 | 6.6 | 0.65 |
| Masked `--max-af`, 3 down | 3.1–4.8; 21.7–24.9 | 0.78–1.05; 2.3–2.5 | 5.6 | 0.64 |

The masked rows include the gain of the [counts chunk](counts-chunk.md). The unit boundaries were not measured by themselves. Decoding
is now about 0.2 ns of a cell, and the client's system time 0.9 to 3.1.

## Profiles of the client

25 realistic batches of 20,000 samples with names of 64 bytes: 0.72 G cells, and 12.5 M calls in 1.38 GB. 24 nodes and the client shared 3
cores at a load of 150 to 480, so equal runs differ by 20%. User time in ms, of three alternating runs:

| Finding | Change | Before | After |
|---|---|---|---|
| Each name was copied twice, by calls of `memmove`: 16% of the client. The callback that files a record's calls missed the cache four times: 10% of a rare gene | One inline copy after a prefetch; a frame repeats what the callback needs | `calls` 1,527–1,615; masked `--max-af` 329–357 | 1,287–1,415; 256–327 |
| **Wrong guess:** prefetching would hide the names' misses. The prefetch instruction itself then had a third of the formatter's samples, probably for page walks | After two calls per sample, the names are copied to huge pages. Fetches are sized by sparse chunks instead of tiles | `calls` 1,228–1,370 for the first version; RSS 431 MB | 942–1,225; 334 MB |

The kernel takes 1 ns per cell to write the file, which is over the 0.8 that 100 times `bcftools query` would leave. A masked `--max-af`
spends a sixth of its time on manifests with the sample names, and 8% on decoding. `count` of one batch takes 35 ms, of which the process's start
and TLS take over half and the counting under a tenth; neither was changed. With a gene of 40,000 sites it takes 60 ms in the client, and `plink2 --freq` 48.

With 3 of the 24 machines killed, no query needed a task after about 25 s. `calls` then took 3.3 to 4.2 s, against 3.9 to 4.6 s
before the failure, and 3.6 CPU ns per cell in both cases; masked `--max-af` took 0.95 ns against 1.03.

## Build cost and storage

In the builds of both chunks from sample-major tiles, decoding each tile twice took 59% and the counts' histograms 16%. Comparing mask fields
in their own width, and skipping the reference calls that pass every mask eight at a time, changed a counts part from 1.03 to 0.93 times
the time of a sparse part (`fidelis-codec`, single runs). A counts part cannot decode fewer fields, because GQ is predicted from PL. So the
next step is still to [sum the counts of stored sparse chunks](sparse-chunk-lifecycle.md#building).

The chunk files of those 25 batches take 3.11 GB, of which sparse and counts chunks are 1.9%. That is 0.86 times their BCF files, estimated
from the first batch's. The batch that took 0.903 had larger tiles per cell (2.07 against 1.93 bytes), and was not measured again.

## Checks by a model that did not write it

`calls` of the five public files equals `--layout sample` with and without masks and `--max-af`. Each sample's number of calls equals that of
`bcftools norm -m- | bcftools query`, except in the file with only LGT, which bcftools cannot filter. The fuzzer ran 86,000 inputs under ASan.
