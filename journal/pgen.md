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
