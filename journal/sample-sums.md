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

## Scores

| Question | Options | Choice |
|---|---|---|
| Arithmetic | Doubles; binary fixed point; decimal fixed point | Decimal. A sum of doubles depends on where tasks end, and in binary 0.1 + 0.2 − 0.3 prints as a tiny number |
| Haploid calls | Count the copies; follow plink2 | plink2 2.00a3.5, as probed: two copies, but one on chrY and chrM. Each complete call then adds the same to `ALLELE_CT` |
| REF as the only allele of a multiallelic record | Refuse; one row; all rows | All rows: one gives the reference score in each batch, and the others subtract. In a large cohort most common SNPs are multiallelic. A batch with those alleles in separate records is refused, because their missing calls may differ |
| Repeated or ambiguous entries under `--force-variants` | Sum them; take the first; skip all | Skip all, with their number. plink2 refuses them too |
| A table with ALT and no effect allele | Take ALT; refuse | Refuse. An unrecognized column such as `risk_allele` would silently flip signs |

Of 199 respellings of four weights files (separators, titles, encodings, number formats and damaged cells), 102 gave the
clean result and 97 an error that names the line or the variant. None gave another result.

## Measured

12 realistic batches of 10,240 samples with only GT: 67,908 split rows and 2.4 G stored cells, on 7 machines that share 2 cores
of an overloaded host. CPU seconds of three alternating runs; the nodes' include about 0.05 s of idle work. plink2 has one
thread, and reads a PGEN that was exported before, in 1.8 s.

| Query | Nodes | Client | plink2 | Received |
|---|---|---|---|---|
| `count --per-sample`, first form | 3.05, 3.37, 3.21 | 0.78, 0.75, 0.70 | 0.57, 0.65, 0.71 | 3.0 MB |
| With derivations from packed GT, by a loop over the samples that are not `0/0` | 1.42, 1.71, 1.72 | 0.69, 0.76, 0.80 | | |
| **Final:** by `derive_packed_calls`, and with 4-bit counters without branches | 1.32, 1.50, 1.68 | 0.68, 0.75, 0.77 | | |
| Rejected: a test for rows without any carrier or missing call | 1.67, 1.61, 1.40 | 0.71, 0.76, 0.66 | | |
| `score`, 1,757 common SNPs | 0.52, 0.77, 0.47 | 0.32, 0.42, 0.30 | 0.74, 0.74, 0.89 | 1.1 MB |
| `score`, 125 of them | 0.29, 0.24, 0.27 | 0.26, 0.29, 0.26 | 0.29, 0.31, 0.34 | 0.9 MB |

- Evaluating derivations on cells took over half of the first form's time. My own packed evaluator duplicated one that
  `matrix/` already had, and was no faster. The 4-bit counters gained nothing measurable over 32 planes with an early exit.
- The first form received 3.0 MB, of which 0.5 MB were sites and 1.3 MB the pages of 9 tasks that overloaded nodes declined.
- **`count --per-sample` misses plink2's speed by a factor of 3.4** (`--sample-counts --missing`). The profile is flat: a quarter each
  for summing and deriving, and a fifth for decoding. plink2 keeps a rare variant as a list, and the tile decoder expands it to bits, so
  the next step is an operator on the codec's lists.
- A sparse score decodes a whole unit for each variant, which is why 125 variants take half the time of 1,757.
- With all five fields, DP dominates: `bench/sample_sum_speed.py --batches 4 --samples 4096 --sites 40000 --profile all` took the nodes
  0.81, 0.80 and 0.68 s and the client 0.13 s, against 0.07 to 0.12 s for plink2, which has no DP. `score` took 0.13 to 0.15 s in all,
  as did plink2. The defaults of that script are the store of the table.

## Tasks were split for evidence that they did not have

A later profile of that store had 26% of the nodes' time in expanding GT to cells and packing it again. A task with any derivation was
split by samples as if all of its sites were evidence, and a part of a tile has no packed decoder. It is now split by its number of
evidence records, in `count` too. Three alternating runs on 4 loaded cores, in CPU seconds:

| `count --per-sample` | Tasks | Nodes | Client | plink2 |
|---|---|---|---|---|
| Before | 240 | 2.80, 2.76, 3.03 | 0.58, 0.61, 0.64 | 0.37, 0.37, 0.35 |
| After | 120 | 0.80, 0.97, 0.95 | 0.50, 0.55, 0.56 | 0.27, 0.22, 0.39 |

- The total fell 2.3 times, and **is still 4 to 7 times plink2's**. On this host the former code took 9 to 10 times plink2's CPU, not 3.4;
  the cause of that difference was not isolated. The client alone, with a flat profile, takes more than plink2.
- `score` did not change: 0.50 to 0.62 s in all, against 0.89 to 1.54 s for plink2 in the same runs.
- Rejected: [visiting only the words with a carrier](experiments/carrier-word-mask.patch), for the quarter of the nodes' time that sums
  carriers. They took 0.80, 0.87 and 0.63 s against 0.87, 0.93 and 0.92 s, but the unchanged client varied in the same ratios.

## Independent check

A model that did not write this code ran 63 selections with subsets, masks and filters on 3 real joint calls in batches and 5 sets of
gVCFs. 18 had 3 machines down, and 14 of those also a pending withdrawal. Scores equaled plink2's, and the counts those of the split
cells and of `bcftools stats`. It did not check `MEAN_DP`, chrY, chrM or weights by ID.
