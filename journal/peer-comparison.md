# Against the peers (T3 and T1b)

## Problem

T3 was 1.03, 0.12 and 0.27 of the best peer and T1b 1.82 and 0.11, on inputs so small that start-up
decided them. The library's figure also included the driver's checksum, which no peer computed.

## What the benchmarks now do

- A region is 20,000 samples by 3,800 sites, and a genome has 2.7 M rows.
- Answers are checked in a run of their own, and the timed runs compute no checksum.
- The nodes cache what is read, as the kernel does for the peers' files.
- pgenlib keeps its reader and one buffer of 512 KiB. The library returns ALT counts too, and decodes
  all site columns, which pgenlib does not.
- `--profile gt` gives the store the same GT-only input that the peers have.

[scan-memory.md](scan-memory.md), [output-path.md](output-path.md) and [site-chunk.md](site-chunk.md)
have the changes to the client.

## Where a gene's latency goes

An idle 32-core sandbox, commit 2fafcb1, 3 batches of 4,096 samples, 47 M cells, 92 MB read. Medians
of 5, in ms, from the quietest of 3 runs; the host delayed the noisiest to twice these.

| `view -Ou` | Process | First block | Scan | Decoding, all threads | User CPU | System CPU |
|---|---|---|---|---|---|---|
| Gene, 32 threads | 142 | 55 | 111 | 1,662 | 837 | 216 |
| 16 threads | 149 | 63 | 126 | 964 | 805 | 123 |
| 1 thread | 585 | 106 | 569 | 447 | 558 | 60 |
| 32 threads, a limit of 256M | 164 | 43 | 134 | 1,352 | 862 | 245 |
| Gene, GT | 57 | 24 | 39 | 366 | 86 | 82 |
| One sample, 7,600 rows | 29 | 14 | 14 | 4 | 11 | 18 |

The roofline is the CPU time on 32 cores, 33 ms, after about 20 ms of start-up and planning. The
first window, half of the gene, arrives before anything is decoded; smaller windows brought the first
block forward and gained nothing in total. Workers then waited for half of their decoding time, which
larger blocks have since reduced. Starting and ending the process take 15 to 30 ms.

## Intermediate figures

The same sandbox, commit 6f63c4d; three runs, as ratios to the best peer.

| Scan | `view` | Library |
|---|---|---|
| Region, all fields | 1.58, 1.41, 1.54 | 1.59, 1.65, 1.63 |
| Region, GT | 0.21, 0.21, 0.28 | 0.57, 0.62, 0.84 |
| Region of a GT-only batch | 0.67, 0.59, 0.52 | 1.28, 1.10, 1.23 |
| Genome, all fields | 1.67, 1.56, 1.47 | 2.35, 2.11, 2.04 |
| Genome, GT | 1.82, 1.68, 1.58 | 2.53, 2.59, 2.62 |
| T1b, region | 1.02, 1.01, 1.00 | |
| T1b, genome | 0.039, 0.033, 0.033 | |

On the loaded development machine the all-field region had given 1.8 to 2.1 and 2.5 to 2.7. In the
sandbox AVX2 was as fast as AVX-512, so there the scan was not bound by the codec's instructions;
the cause was not found.
