# W218: `catalog_score.sh` counts another variant against REF once a call is missing

Status: fixed.

- **Found by** a model that tested the fix of W205.
- **Symptom.** One batch lists `rs1 A>T` and `rs2 A>C` separately, and two others only one each. For a weight of rs1's REF, the carriers of rs2 lost a copy.
  Two weights of one record also counted twice in the denominator.
- **Cause.** The script took the other alleles from the merged rows, which can join the records of two batches although a third lists them separately.
- **Fix.** Where the batches have different records, it reads each batch's, and applies the rule of `score`. The alleles of a named record are one variant.
- **Second report.** At 15 of 150 random multiallelic loci, fully called samples still differed from `score`, because the script computed all sums from its own matching.
  It now takes the sums of `score`, and only adds the means of the missing calls. It stops if it matches more weights than `score` has scored.
- **Cost.** One query of sites per batch replaces that of the merged rows.

Tests:

- `tests/python/test_analysis_recipes.py::test_catalog_score_keeps_separate_records_apart`
- `tests/python/test_analysis_recipes.py::test_catalog_score_of_a_called_sample_is_that_of_score`
