# W180: the burden example counts LOW variants as high-impact

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** P was 0.69 instead of 0.0038.
- **Cause.** `splice_donor` matched as a substring of `splice_donor_5th_base_variant` and `splice_donor_region_variant`.
- **Fix.** It compares whole terms: the eight that VEP always rates HIGH, and any row whose column IMPACT says so. It also refuses a CASE other than
  1, 0 or NA, since PLINK's 1 and 2 made the controls the cases, and it passes the table's comments on, so that its assembly is checked.
- **Cost.** Lost start and stop codons, and transcript ablations and amplifications, now count too.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_burden_example_counts_only_high_impact_terms`
