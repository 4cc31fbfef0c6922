# One dimension at a time at true size

## Problem

The other benchmarks shrink every dimension. These runs give one dimension its true size, to find what fails or is slow only there.

They used commit 306e1cce's client on one virtual machine of 32 cores, with the stores in memory and the output to /dev/null, except PGEN.
Client and servers could use all cores, but **shared them with other work at a load of 125 to 480**. So an elapsed time is an upper bound
for this machine, and CPU seconds say more. No run had real disks or links. Figures are of 2 or 3 runs, or of one where there is one.

## Results

| Store | Query | Limit, s | Elapsed, s | CPU s: client + nodes | At true size, extrapolated |
|---|---|---|---|---|---|
| 1 M samples; a fifth of a gene | A variant, all fields | 1 | **2.5 to 4.5** | 0.95 + 0.44 | The same |
| | … GT | 1 | **0.89 to 1.8** | 0.87 + 0.18 | The same |
| | `count` | 10 | 0.21 to 0.35 | 0.42 + 0.09 | Under 2 s |
| | `calls --max-af 0.01`, masked | 10 | 0.72 to 0.83 | 1.2 + 0.16 | 4 s |
| | `calls`, 4.1 GB | 10 | 2.4 to 3.1 | 4.3 + 0.44 | **14 s** |
| | GT as BCF | 10 | 2.0 to 2.6 | 3.2 + 0.28 | **10 s** |
| | Split PGEN | 10 | 2.2 to 3.2 | 2.9 + 0.38 | **12 s** |
| | All fields as BCF | 60 | 15 to 22 | 30 + 8.1 | **85 s** |
| A genome of 1.16 G rows | `view -Ou -s` | 15 | **19 to 21** | 125 + 23 | **25 s** at 1.5 G; 6 s on 32 idle cores |
| | … `--non-reference`, with 57% of the rows | 15 | **170** | 169 + 59 | **220 s** |
| | A region of 10 bases | 1 | 0.03 to 0.05 | 0.02 + 0.01 | |
| 500 batches of 2,000 samples | A variant: GT; `count` | 1 | **2.8 to 3.1**; 0.71 to 0.81 | 1.3 + 0.15; 0.55 + 0.06 | |
| | 400 sites: GT; `calls`; `count` | 10 | 4.4 to 6.7; 1.7; 0.6 | 1.8 + 0.24; 1.3 + 0.39; 0.62 + 0.09 | |
| | One sample | 15 | 0.09 | 0.03 + 0.01 | |
| 500 batches of 20,000 samples | A variant: GT; `count` | 1 | **20 to 21**; **1.4 to 3.1** | 8.2 + 1.4; 0.74 + 0.11 | |
| | 400 sites: GT; `calls`; `count` | 10 | **21 to 27**; **16**; 0.8 | 15 + 1.8; 5.0 + 2.2; 0.83 + 0.19 | |
| | One sample | 15 | 0.06; as with one batch | 0.03 + 0.02 | |
| A catalog of 1.53 PB | Plan of a gene; of a genome: p99, received | 0.020 | **0.037**; 0.015 | Planner's p99: 0.007; 0.0004 | |

The gene's extrapolation is 5 times the median. That overstates it, since it also multiplies the start-up of about 1 CPU second. Its CPU time would
take 32 idle cores 6 s with all fields, and under 1 s otherwise, if nothing were serial. A sink is the likelier bound: all fields would be about 600 GB of BCF.

| Peak RSS ÷ `--memory-limit`, at the least limit that the query accepts | `view -Ou` | `calls` | `count` | Others |
|---|---|---|---|---|
| 1 M samples | 0.55 of 2,027M; GT 0.52 of 982M | 0.58 | 0.72 | `-Ob` 0.66; PGEN 0.66 |
| 500 batches of 2,000 | 0.80 of 706M | 0.64 | 0.83 | |
| 500 batches of 20,000 | 0.75 of 5,992M | 0.42 | 0.54 | |
| The genome, with a limit of 1G | 0.44 | | | |

All are under the limit of 1.25. With the default limit, all fields of the gene took 7.2 GiB, and the genome 760 MiB.

| An ingest of 20,000 samples and about 100 sites, as batch | 1 | 100 | 250 | 500 |
|---|---|---|---|---|
| Client's CPU s, median of 3 | 0.17 | 0.49 | 0.97 | 1.85 |
| Its peak RSS, MiB | 118 | 123 | 133 | 211 |

## Stores and checks

| Store | Made by | Checked |
|---|---|---|
| The gene: 50 realistic batches, 9,708 rows, 1.9 G stored cells, 9.6 GB | The store of `one_query`, with `--batches 50 --gene-sites 8000`. A whole gene would take 48 GB | `calls`, `count`, both with masks, and PGEN, and a hundredth as BCF and VCF, against the generator's checksums |
| The genome: one sample, 4 INFO keys, 21 GB in 8 parts | `genome_speed`'s loader with `--rows 1.15e9 --samples 1`, the generator's largest | The row count, and the first 43 to 440 rows of three genes. The comparison stopped at an AF that the generator's model recomputes. A separate ingest of the last gene had the same difference, and equaled its input |
| 500 batches with GT | `many_batches --batches 500`, with concurrent ingests | With 2,000 samples, all of that script's checks of names and counts. With 20,000, one sample's records; the check of `samples` failed, since it expected the order of serial commits, and the later ones did not run |
| The catalog: 12.4 M chunks | `fidelis-planning --plans 400` | Every plan's slots |

The failure of `samples` was reproduced with 24 batches of 200 samples and 8 concurrent ingests, which committed in the order 1, 2, 0, 4, 7, and so on.
The listing equaled the inputs' 4,800 names in the order of `batches`, and the header of `view`. So only the check's expected order was wrong:
it assumes the script's serial ingests. The store of 10 M samples was not built again.

## Findings

- **Sample names dominate a variant.** A million names have 65 MB, and their copies raise the client's RSS to 540 MiB. Page faults take about two thirds of its time.
  `count` needs no names, and meets the limit up to 500 batches of 2,000.
- **An ingest takes 3.5 ms of CPU time per stored batch,** and 13 ms of elapsed time under this load. It compares REF with each batch's sites, one scan after
  the other. With whole genomes that cost also grows with the sites, which was not measured.
- **A coordinator held 3.7 GB with 10 M samples,** 370 bytes for each. Seven of them and other work exhausted the machine, and the kernel killed one. The ingests continued.
- **`--non-reference` loses where most rows remain.** A batch of one sample lists mostly its own variants. The query then kept about one core busy, as did
  the genome with a limit of 1G (105 s). Both ran once, beside 12 ingests, and were not profiled.
- **The least limit costs time:** all fields of the gene took 3.7 times the user time at 2,027M, and the nodes 2.4 times.
- The plan's elapsed p99 is mostly the wait for a core. Its median is 11 ms. In the same run, the slowest placement of a stripe took 4.7 s, against a p99 of 5 ms.

## Storage

`storage_cost` of a realistic batch of 20,000 samples and 24,620 sites, on 24 machines (k = 17), gave 0.8996 times its BCF and 2.174 times one layout.
The limits are 0.9 and 2.2, so the first holds without a margin; a batch of half the sites [took 0.903](sparse-chunk-lifecycle.md#measurements).
The sparse chunks are 2.0% of the bytes. Nothing was changed.
