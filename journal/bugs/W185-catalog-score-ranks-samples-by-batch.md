# W185: the score example ranks samples by their batch's coverage

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** With identical genotypes and 20% of the variants untested in one batch, the mean Z differed by 0.44.
- **Cause.** It averaged the weights of a sample's own calls, and different variants have different means.
- **Fix.** If any call is missing, the script gives it the variant's mean, as `plink2 --score` does. It takes the frequencies from `count`, and scores
  both alleles with the mean subtracted, so that the servers still compute the sums. A sample with under 75% of the best sample's calls gets NA.
- **Rejected.** A bound on ALLELE_CT: one missing variant with a large weight is enough. `--max-missing-fraction 0` leaves few variants in a large
  cohort.
- **Cost.** One more query, and two with missing calls. It then needs the PGS Catalog's columns with positions, and reports and omits the weights that
  match no single row by position and alleles.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_catalog_score_imputes_the_mean_as_plink2`
