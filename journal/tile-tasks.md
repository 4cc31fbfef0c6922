# Tile tasks: decoding on the node or in the client

## Problem

Nodes only sent pages. A lookup received each tile's index and a whole unit of each field for one
row, and a degraded read received sample-major units of 4,096 sites. `count` did compute on the
nodes, but had a failover of its own, and held a CPU thread during its disk reads.

## Design

A task is one more kind of read in `SourceRead`, so it inherits the failover. The choice between
a task and pages is made per source, from the plan alone, since waiting for an index would cost the
round trip and the bytes that the task saves.

## Received bytes

12 nodes on one machine; 2 batches of 1,024 samples and 240,000 sites; one client with its caches;
600 queries of the usual mix, or 300 with one machine killed. Every answer was checked. Each column
is one run. The machine was too loaded for timing, so **nothing here is a time**.

| Received ÷ useful | Client decodes all (8c8f859) | Cells, first threshold (93ab5b8) | Final, with Sites | Killed: 8c8f859 | Killed: final |
|---|---|---|---|---|---|
| The mix | 1.93 | 1.21 | 1.17 | 3.59 | 1.26 |
| Variant, all fields | 367 | 2.63 | 2.43 | 912 | 2.53 |
| Variant, GT | 1,568 | 6.17 | 6.18 | 4,318 | 6.53 |
| Exon list, all fields | 13.4 | 1.67 | 1.65 | 27.9 | 1.68 |
| Exon list, GT | 53.0 | 1.26 | 1.18 | 98.8 | 1.20 |
| 100 samples of a gene, all fields | 3.09 | 3.09 | 1.93 | 4.39 | 1.96 |
| 100 samples of a gene, GT | 5.87 | 0.45 | 0.45 | 6.23 | 0.49 |
| Gene, all fields | 1.12 | 1.12 | 1.12 | 1.31 | 1.19 |
| Gene, GT | 1.73 | 1.68 | 1.68 | 3.21 | 1.18 |
| Genome, all fields | 1.03 | 1.03 | 1.04 | 1.75 | 1.05 |
| Genome, GT | 3.11 | 3.11 | 3.68 | 8.38 | 9.04 |

- The first two columns ran 2 queries at once and the others 4. The two versions had stores of their
  own, so the killed machine held different chunks; the genome rows have only 10 or 11 queries there.
- Useful bytes are prorated from whole records, in both versions. That overstates GT, most of all from
  the sample-major layout, which explains the ratios under 1 and the gene's 1.18.
- The mix misses its target of 1.15. Of the remaining excess, 58% is in the genes with all fields:
  edge units, and the rounding to records and pages.
- One variant through the CLI, with no cache: 1,323 kB before and 14.5 kB now, for 2.9 kB. Cells took
  the tiles from 1,192 to 6.2 kB, and Sites the site chunks from 131 to 8.4 kB. Of those, 8.2 kB are
  the site indexes, which still cross the network.

## Options

| Question | Options | Choice |
|---|---|---|
| Form of a result | BCF rows are about 6 times the stored size. The tile codec would keep that size, but encodes at 36 ns a cell, and its models would travel too (not built). Byte planes under zstd measured 1.67 times | Byte planes |
| Threshold | The first guess charged a result 4 times its stored bytes, which left sample subsets on pages. 2.1 times moved them, and accounts for nearly all of the step from 1.21 to 1.17 | 2.1, and 2 bytes a row, which keeps genomes on pages |
| Dense scans on the node | By arithmetic, 1.67 against 1.12 for pages, and all decoding on the servers | Pages |
| A dense region's edge units as tasks | By arithmetic, saves a third of one unit per tile, about 0.02 of the mix, for two more requests | Not built |
| Sites for every lookup | A client would never cache a page, and so keep a round trip | A task at the first miss, the page at the second |
| A node short of CPU | Sending the pages in the same response needs the index too, which the client may have | It declines, and the client asks for the pages, which the node has just cached |

Operators save no disk reads. A degraded lookup still reads a whole sample-major unit.

## Two errors of the estimates

Each figure is one run, and the new program was built with `-O1`.

| Case | Cause | 8c8f859 | Now |
|---|---|---|---|
| Every second of 512 samples, `--memory-limit 4MiB` | The sample-major chunk was chosen for having half the bytes, although each of its units was decoded many times | 7.7 times the CPU time of `--layout position` | Reads the same bytes as `--layout position`; 1.3 times |
| 12 batches of 1,500 samples without common sites, VCF into a blocked pipe, limit of 256 MiB | A block was charged for the rows of its largest batch | Peak RSS 814 MiB | 118 MiB |

The merged rows are estimated from a hash sample of about 32 positions per batch. Counting them all
would put the merge on the control thread, and correcting the charge after the merge comes too late
for the blocks that are already queued.
