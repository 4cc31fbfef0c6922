# W161: `count --per-sample` omits records with `ALT=.`

Status: open.

- **Found by** a model that compared answers with bcftools and plink2.
- **Symptom.** N_MISSING is 0 and MEAN_DP 40, where bcftools has 2 and 14.
- **Cause.** It summed only split rows, and such a record has none.
- **Fix.** `add_monomorphic_rows()` adds a row for each, unless its calls already count in another batch's allele at that
  position.
- **Cost.** It reads those records too.
- **Remainder.** A position counts twice if one batch has `ALT=.` there, and another `<NON_REF>` or a longer REF.

Tests:

- `tests/cluster/test_row_sources.py::test_per_sample_counts_include_monomorphic_records`
