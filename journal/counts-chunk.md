# The counts chunk

**Problem.** A design review found that `count` took 18 times its CPU floor, and 80 times with masks, in one task per tile.
It proposed stored tallies for a grid of masks.

## Options

Only the first was built. The others were rejected from reading the rules.

| Option | Result |
|---|---|
| **A histogram of call classes:** sorted alleles, GQ level, DP level and zero depth | Each class stands for its calls in the functions that count and derive cells, so no rule exists twice. Erased samples are in no class |
| Tallies per mask | A derivation from a multiallelic record needs the samples with any allele of a set, also the masked ones. Tallies by allele count `1/2` twice |
| A histogram per mask | An unmasked count would read less, but 24 masks would take about 4 times the storage |
| For nearly all samples: the sum minus tasks on the excluded ones | If an excluded sample is withdrawn between the two reads, the task hides it and the difference is wrong. Also, 2% of excluded samples are in every tile |

Pages have 512 sites, because `count` asks for about 1,000 sites of a batch at a time. No other size was measured. Batches of
under 2,048 samples get a grid of one GQ and one DP, since a histogram shrinks far less than the cells do.

## Measured

25 realistic batches of 20,000 samples: 35,938 records, 0.72 G cells and 6,173 rows. 12 nodes with warm caches and the client
shared 4 cores, at a load of about 100. Three alternating runs, with equal outputs. CPU time is in ms, of the client + the nodes.

| Query | Tasks | Counts chunks | Bytes received |
|---|---|---|---|
| `count` | 258 + 1,344; 245 + 1,046; 291 + 1,603 | 101 + 33; 111 + 28; 121 + 29 | 3.2 → 1.0 MB |
| With GQ 20 and DP 10 | 1,256 + 8,046; 481 + 4,812; 681 + 4,972 | 117 + 30; 114 + 30; 122 + 33 | 1.0 MB |

The medians fell 11.5 and 38 times, to 0.2 ns per cell. A record takes 20 bytes with the full grid, 0.05% of a layout.

What remains is flat: the kernel has 32% of the client, mostly page faults of a new process, the allocator 8%, and no function of
Fidelis over 2.3%. Summing the histograms takes 2%. So the histogram code was not tuned.

`bench/one_query.py` with 4 such batches, `--gene-sites 12000` and 12 machines has a third of those cells and cold caches, so fixed
costs weigh more. These are medians of three runs, in CPU ns per cell; the two versions ran one after the other.

| Form | Before | After | 3 machines down: before; after |
|---|---|---|---|
| `count` | 2.2 | 0.45 | 4.5; 0.41 |
| Masked `count` | 7.7 | 0.48 | 11.4; 0.41 |
| Split PGEN | 2.5 | 1.3 | 6.3; 3.4 |
| `count` of one batch | 2.3 | 1.4 | |
| `plink2 --freq` of that batch | 0.72 | 0.81 | |

So `count` misses its target against PLINK 2 at this size.

**Not measured:** real joint calls. The generator gives every derivation one record. Where indels overlap, a batch still gets a
task per tile, for only those records.
