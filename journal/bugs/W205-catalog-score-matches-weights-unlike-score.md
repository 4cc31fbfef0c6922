# W205: `catalog_score.sh` inverts or miscounts a multiallelic weight once a call is missing

Status: fixed.

- **Found by** a model that tested the fix of W185, of which it is a regression.
- **Symptom.** With any missing call, the effect allele `CA` of `CAA C,CA` counted the other alleles, and T/T had two copies of the REF of `A G,T`.
- **Cause.** The script matched the file a second time, against the trimmed split rows.
- **Fix.** It matches the stored records by their own spelling and ID, and takes the other alleles that replace a REF from the merged records. Where those do not tell
  which alleles a batch lists separately, it reports and omits the weight.
- **Second report.** It subtracted every allele of the merged record, also those that keep the weighted base. It now takes only the stored records with an allele of the weight's type there.
- **Cost.** Three more queries of sites and counts.
- **Third report.** With missing calls, a call of `<NON_REF>` counted as REF, and an allele that a batch did not test got its mean. The split rows cannot tell
  the copies of REF there, so the script reports such a weight. Since W218 it has the terms of `score`, without imputation. Records with `<NON_REF>` take one more query.
- **Rejected.** Mean imputation in `fidelis score` would need no second matching, but is a new feature.

Tests:

- `tests/python/test_analysis_recipes.py::test_catalog_score_matches_weights_as_score_does`
- `tests/python/test_analysis_recipes.py::test_catalog_score_reports_a_reference_weight_that_it_cannot_impute`
