# W97: PGEN loses masks, ploidy and half calls

Status: fixed.

| Symptom | Cause | Fix |
|---|---|---|
| With `--fields GT,DS`, masked calls came back | Only GT was masked, and DS replaces the call | A mask removes DS too, in every output, since plink2's import of the VCF had the same fault |
| With `--fields DS`, a haploid carrier was heterozygous | GT, which has the ploidy, was not read | `DS` implies `GT` where a batch has it |
| plink2 counted males twice on chrX, and nobody on chrY | SEX was always NA | SEX follows the stored ploidies, and else the exported calls |
| Males written as `1/.` were missing | Half calls were silently missing | An error, unless `--half-call` decides |

- **Options.** SEX alone makes the pseudoautosomal regions wrong: plink2 gave 2.5 of 10 alleles for 4 of 12. So those rows
  are named PAR1 and PAR2. The stored ploidies alone miss half calls, sparse chrY calls and batches of 0.1.0, so the `.psam` is
  written last. A diploid chrX does not make a sample female, because many callers write males so.
- **Limit.** PGEN has one ploidy per sample and chromosome. A sample that is diploid on chrX and called on chrY, or has both
  ploidies on chrX, cannot be counted as `count` does. The export at first only warned. It now fails without
  `--allow-ploidy-conflicts`, after its last row, since only the exported calls decide. CHROM `XY` would count diploid males
  correctly, but would declare all of chrX pseudoautosomal.
- **Cost.** Two bitwise ORs per 64 calls on chrX and chrY, and a second plan for `--fields DS`. Those were not timed. On 15 million autosomal
  calls and a saturated machine, the client took 48, 49, 57 ms of CPU (94cd9eca: 52, 113, 53), and with masks 182, 216, 238 (182, 164, 167).
- **Test.** `tests/cluster/test_pgen_ploidy.py`, and `test_half_calls_are_those_of_plink2s_import`.
- **A second model** exported `1KG_phase3_subset_chrX.vcf.gz`, whose males are half calls. With `--half-call haploid`, plink2 had
  `count`'s AC and AN for all 1,089 alleles.
