# W161: `count --per-sample` omits records with `ALT=.`

Status: fixed.

- **Found by** a model that compared answers with bcftools and plink2. A model that tested the first fix found its remainder.
- **Symptom.** N_MISSING is 0 and MEAN_DP 40, where bcftools has 2 and 14. After the first fix, a position counted twice if one batch had `ALT=.` there, and another `<NON_REF>` or a longer REF.
- **Cause.** It summed only split rows, and such a record has none. Then it added a row for each stored row.
- **Fix.** `add_monomorphic_rows()` adds one row for the position, with the longest span, unless its calls already count in another batch's allele there.
- **Cost.** It reads those records too.

Tests:

- `tests/cluster/test_row_sources.py::test_per_sample_counts_include_monomorphic_records`
- `tests/cluster/test_row_sources.py::test_monomorphic_records_of_one_position_are_one_row`
