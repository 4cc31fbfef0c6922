# Sums by sample: `count --per-sample` and `score`

## Problem

Per-sample QC of 500,000 genomes piped about 620 TB through `bcftools stats`, and a score needed a PGEN of 107 GB for one
number per sample. Both are sums over split rows, so the nodes can compute them.

## Design

One operator, SampleSums, takes a weight per split row and returns integer columns per sample. It is a row of the operator
table, so it has the failover, the parity decode and the hidden samples of every task.

| Question | Options | Choice |
|---|---|---|
| Rows | Stored records, as `bcftools stats` on the joint call; split rows | Split rows. Batches have their own ALT lists, so a joint record does not exist |
| Singletons | Nodes return each tile's lone carriers, and the client decides; count the alleles first | Count first. The first returns bytes per carrier, and counts chunks make the second cheap |
| Absent cells | A request per row and batch; summed weights | Rows with the same assumed calls add their weights in the client. Rows with the same derivation send it once |
| Counters | An increment per carrier; bit planes per 64 samples | Bit planes: a common allele costs a few operations per word |
| `N_HET`, `N_HOM` | SNPs only, as in bcftools' PSC line; all alleles | All alleles, as the columns of these names in `count`. A count over loss-of-function variants would otherwise omit the frameshifts silently |

A wrong guess: I expected bcftools to leave DP=0 out of its average. Version 1.16 includes it, and so does `MEAN_DP`.
