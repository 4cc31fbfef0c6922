# W144: a VEP row selects another allele

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The row of `AC>GT` selected the insertion `A>AGT`, and each row of `--most_severe` a deletion.
- **Cause.** The insertion was preferred without regard to the ID, and Allele `-` always meant a deletion.
- **Fix.** The ID decides, and otherwise a row that fits both is refused. So is a table in which no row has an allele or a feature.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_vep_row_selects_its_own_allele`
