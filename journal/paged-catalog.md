# Messages that do not grow with the store

## Problem

With batches of 20,000 random 64-character names, `view`, `count`, `samples` and every ingest failed
with `frame too large` by batch 97: one plan carried all manifests. A `-S` list had the same 64 MiB
limit, and `count` parsed names that it never printed.

## Options

Only the chosen options were built; the others were rejected by arithmetic.

| Question | Chosen | Rejected |
|---|---|---|
| Unit of transfer | The manifest without names, and parts of 4,096 names | Whole manifests by digest: `count` would still read 83 MB of names at 130 batches |
| Digest | That of the batch's catalog record, which costs nothing and changes with each withdrawal | That of the served bytes: a cold coordinator would serialize every manifest before its first plan |
| Names of a short list | Returned in the plan | Name parts: a second call for each scan of one sample, until 2.6 M names are cached |
| A long list | Pages of names become index runs, and the plan request has the runs | A selection stored on a coordinator, which a failover loses |
| Sample sets | Run lengths: 2 numbers for a whole batch or one sample | Indexes take 3 bytes per sample after one withdrawal; bitmaps take 2.5 kB for one sample |
| Contigs | The request has the digest of the client's list | A separate fetch, which another coordinator may be unable to answer after a commit |

Paging opened a race: an excluded name that is withdrawn at its page can be ingested again before the
plan. Repeating after any commit could loop under concurrent ingests, so such a plan omits the batches
that were committed after the first page. The scan began before their acknowledgment.

A plan of one sample no longer visits each batch or rebuilds the node list. The table of names is
extended after a commit, and a withdrawal of samples keeps it. The suggestion for a mistyped name
filled a 64 × 64 edit matrix per stored name; it now stops at the third edit. These were not timed
separately.

## Results

`bench/many_batches.py`, one run of an `-O1` build at a load average of 30 to 130 on 32 cores.
`docs/performance.md` has the ratios for one sample.

| At 130 batches | Seconds | Client CPU seconds |
|---|---|---|
| Ingest (0.97 and 0.18 for the first batch) | 1.72 | 1.08 |
| `samples` | 2.98 | 2.30 |
| `view` of 10 kb | 2.74 | 3.27 |
| The same with 2 M shuffled names | 18.6 | 13.3 |
| `count` | 0.34 | 0.41 |
| The same with 2 M shuffled names | 13.6 | 5.2 |

The first attempt ended at batch 13 with every coordinator dead. Two libraries defined a
`fidelis::SampleTable`, and the linker kept one destructor for both.

## What is not paged

By arithmetic, at 1,000 nodes, 125 batches and 3,366 contigs; a message may have 64 MiB.

| Message part | Size | Reaches the limit at |
|---|---|---|
| A plan's nodes | 45 kB | 1.5 M nodes |
| A plan's contigs, sent once per client | 100 kB | 2 M contigs |
| A plan's entries per batch, without slots and descriptions, which are paged | 5 kB | 1.6 M batches |
| The list of batches | 12 kB | 600,000 batches |
| The list of freezes, one per batch, each with its batches' names | 160 kB | 2,500 weekly batches and freezes |

So none was paged. Each batch's description repeats its contigs. In a cold lookup of 25 `--realistic`
batches (113 ms of CPU under load), parsing the descriptions and names took 25% on all threads, and
merging the headers 12% on one. The merge now skips a run of contig lines that equals the previous batch's.

## The REF comparison

The new batch's page was decoded for each stored batch in each block, and blocks get shorter as
batches are added. A 16 MiB cache of decoded pages removes that. CPU seconds of a whole ingest of
2 samples from 200,000 sites, on the same build and machine:

| Stored batches | 0 | 25 | 50 | 100 |
|---|---|---|---|---|
| Before, two runs | 0.22, 0.25 | 1.38, 1.17 | 2.56, 3.15 | 8.02, 8.01 |
| After, one run | 0.18 | 0.76 | 1.07 | 3.99 |

The last step was still more than linear, because one scan merged the rows of all batches under a 64 MiB
limit. CPU seconds with 100,000 sites on the loaded machine, two runs each:

| Batches per scan | 0 stored | 25 | 50 | 99 |
|---|---|---|---|---|
| All | 0.16, 0.14 | 0.37, 0.34 | 0.59, 0.60 | 2.08, 2.05 |
| 16 | 0.14, 0.14 | 0.34, 0.33 | 0.53, 0.62 | 1.34, 1.27 |
| 4 | 0.13, 0.14 | 0.42, 0.30 | 0.64, 0.51 | 1.08, 1.10 |
| **1** | 0.16, 0.15 | 0.30, 0.28 | 0.60, 0.42 | 0.72, 0.90 |

A scan per batch is linear. It costs a plan per batch, and a new batch whose pages exceed the cache decodes
them once per stored batch. No batch can be skipped, since agreement is not transitive: `AT` and `AG` both
agree with `A`.
