# Leads on cells and frequencies

A model ran each case on a local cluster, with batches of a few records, unless the row says that it only read.

| Lead | What was run | Result |
|---|---|---|
| W104: shifted indels | `test_allele_spellings.py` | Fixed as W152 |
| W90: unaligned indels | The same | Fixed as W155 |
| W93: a batch lists `A>G` and `AC>GT` | `count` | A documented limit: the MNP's carrier has its stored `0/0` at the SNP, as with bcftools |
| W94: `<CN0>` beside `<DEL>`, and two `<DUP>` with different ENDs | `view` in all forms, `count` with bounds | A documented limit: each is its own allele, the other's carriers are missing, and neither has an AF. A bound of AC tests each alone |
| D70, W10: long alleles | A `<DEL>` of 50,000 bases and a spelled deletion of 3,000, with SNPs inside | Refuted: both have the full AN and an AF, and pass `--max-af`. A long allele beside FORMAT/LEN was not run |
| W25: REF=N | `view` in all forms | No wrong answer: one split row with the joint AF, and two other rows without AF |
| W28: one repeat as RUS and as RUL | The same | No wrong answer: two rows without AF |
| W31: alleles without END | `<DEL>` and `<INS>` with different SVLEN | Refuted: separate rows, without AF |
| Finding 19: `./.` on chrY | `--all-sites` and `--variants` for a batch without chrY | Refuted: the cell is `.` |
| A store from 0.1.0 has a lower AN at a long deletion | Four batches that define END, ingested by 8c8f859 and by this version | Refuted there: both give AN=14 and no unlisted sample. The 61 batches of the report were not available |
| Rule 2 decides a deletion from its padding base | `test_assumed_coverage.py` | Fixed as W209 |
| A deletion's carrier depends on another batch's spelling | `test_allele_spellings.py` | W187 |
| Duplicate records with disjoint called samples | The same | Fixed as W146 |
| A tetraploid batch on a callable contig without records | `test_assumed_coverage.py` | Fixed as W210 |
| A deletion with only DS | The same | Fixed as W211 |
| An array's duplicate record adds to N_MISSING of other batches | `count` | Refuted for `count`: they are unlisted in the second row, and neither row has an AF. `score` is untried |
| `-f PASS` on a batch with FILTER `.` | `count` | Fixed as W216 |
| A batch of only females with chrY records | `count` | No wrong answer: AF is undefined on chrY where the batch lacks the allele |

## Alleles without AF in real split cohorts

`count` of five carrier-only batches under `--unlisted reference`, split as in `test_joint_call_in_batches`. The numbers are the same before and after
W146, W152, W155 and W187. These files come without callable regions, so the last column has made-up ones, the same for all batches.

| Cohort | Alleles | Without `--callable` | All bases callable | 90 of every 100 bases callable |
|---|---|---|---|---|
| 1000 Genomes, chr22 | 6,109 | 303 | 303 | 896 |
| Hail | 849 | 1 | 1 | 43 |
| cyvcf2 | 115 | 10 | 10 | 14 |
| Glow | 17 | 1 | 1 | 3 |
