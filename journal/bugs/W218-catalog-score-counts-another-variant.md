# W218: `catalog_score.sh` counts another variant against REF once a call is missing

Status: fixed.

- **Found by** a model that tested the fix of W205.
- **Symptom.** One batch lists `rs1 A>T` and `rs2 A>C` separately, and two others only one each. For a weight of rs1's REF, the carriers of rs2 lost a copy.
  Two weights of one record also counted twice in the denominator.
- **Cause.** The script took the other alleles from the merged rows, which can join the records of two batches although a third lists them separately.
- **Fix.** Where the batches have different records, it reads each batch's, and applies the rule of `score`. The alleles of a named record are one variant.
- **Cost.** One query of sites per batch replaces that of the merged rows.

Tests:

- `tests/python/test_analysis_recipes.py::test_catalog_score_keeps_separate_records_apart`
