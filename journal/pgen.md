# PGEN output

## Problem

plink2 users exported BCF and converted it: 2 bytes per cell through a compressor and a parser, for a result of
at most 2 bits. plink2 2.00a3 also refuses or misreads BCF with 16-bit GT, which a site of 64 alleles has, even
after `--split-alleles`.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The input of the encoder | The codec's bit planes; `returns_alternate_counts`; the GT cells of an `OutputRecord` | The cells. Derived calls, masks, split and merged alleles and the sample order then exist once. ALT counts lack the phase and the allele |
| The header, whose size depends on the row count | A counting scan, which `--non-reference` would double; an external index, a newer mode and a fourth file; moving the records at the end | Moving: one more pass over a file of 0.02 to 0.25 bytes per cell, and 5 bytes of memory per row |
| Compression | Difflists; also 1-bit and LD records | Only difflists, so that records are independent and workers need no order |
| Dosages | Whenever DS exists; on request | With `--fields GT,DS`. plink2 too imports them only on request, and they replace the hard calls |

The rules for dosages come from running plink2 2.00a3.5 on small files: a haploid call doubles DS, a missing DS
keeps the call, and a phased heterozygote whose DS gives another hard call keeps its phase as a phased dosage.

The first decision has since been revised; see [From GT's bits](#from-gts-bits).

## Measurements

The encoder alone at -O3 for x86-64-v2, on rows in the cache; CPU time of nine runs, at a load of 150 on 32 cores.

| Input | ns per cell | Records ÷ plink2's file |
|---|---|---|
| Generated, phased, 100,000 samples | 0.19-0.30 | 1.41 |
| Generated, unphased, 20,000 samples | 0.28-0.49 | 1.44 |
| 1000 Genomes, 2,504 samples | 0.21-0.38 | 1.20 |

pgenlib reads a cell in about 0.3 ns, so the goal of twice its speed is missed even before decoding is counted.
Reaching it needs the codec to write 2-bit calls, for the rows that need no derivation.

Wrong guess: a tighter loop over runs of reference calls, and no end-of-row mask in the difflist count, changed
nothing measurable (0.26-0.28 on the first input), and were dropped.

## From GT's bits

Tiles now decode GT into 4 bit planes per 64 samples, straight from the codec's planes. Calls of other alleles, half
calls and higher ploidies are listed beside them, so the form is exact, and AC, AN and derived cells come from it
too. Queries that mask, remap or reorder calls still decode cells, and pack them for the same encoder.

| Question | Rejected | Chosen |
|---|---|---|
| Tiles of 253 samples do not end at a word | Shifting into one row, whose boundary words two jobs would write | Each tile starts a new word, and a row has the sample count of each |
| The encoder's row | Two contiguous planes, built first: 14% of the profile to shift the words, and 18% to list the carriers and phases | Only the words that are not all reference. Listing and phases fell to 7%; finding those words still takes 14%, over half of it waiting for memory |

20,000 phased samples and 47,627 sites (0.95 billion cells), `view -o x.pgen --threads 1` into a RAM disk, at a load of
110 to 220. The files were byte for byte those of the former encoder.

| | User, s | System, s | Nodes, s |
|---|---|---|---|
| From cells | 0.53-0.78 | 0.07-0.15 | 0.03-0.05 |
| From bits, contiguous planes | 0.27-0.28 | 0.06-0.10 | 0.02-0.03 |
| From bits, omitting reference words | 0.20-0.33 | 0.07-0.12 | 0.03-0.07 |
| pgenlib reading the ALT counts | 0.23-0.24 in all | | |

The last two versions were not run alternately, and the load hides their difference. `decode_speed --profile gt --sites 52000 --genes 1`
later gave 2,598 M cells per core-second (2,470-2,880) against pgenlib's 3,509: 0.74 times, where the target is 2. `view -Ou`
to /dev/null reached 3,508, and the library's ALT counts 7,041. The prototype's 0.088 ns a cell excluded what the CLI must also do:
starting and planning take 0.03 s, the nodes 0.03, and the kernel about 0.08 for the sockets and 27 MB of files. Those
alone take all of the target's 0.12 to 0.14 s. The next step would be not to store and reread the reference words, for an estimated 0.07 s.

## Where the rest goes

A call graph of the same query under load, as shares of the client:

| Share | Work |
|---|---|
| 39% | Moving bits: storing them by row, listing the calls of other alleles, and finding the words that are not reference |
| 14% | Encoding records |
| 10% | The codec |
| 25% | The kernel: sockets, page faults and 28 MB of files |
| 12% | Start-up, site columns and the `.pvar` |

A slab has 5 MB, so the first part waits for the L3 cache or for memory. Prefetching the words, and choosing the
multi-allelic rows without a branch, took the client from 0.50 to 0.40 s, as medians of 5 alternating runs; finding the words fell
from 14.8% to 9.2%, and storing them did not change. Even without that whole part, the client would be 1.6 times faster
where the target needs 2.7.

Storing only the words that are not reference was not built. By the generator's frequency spectrum, a little under half of
the words have a carrier, and with 1% of missing calls half of the rest would be stored too.
