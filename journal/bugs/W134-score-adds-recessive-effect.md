# W134: recessive and dominant effects are scored as additive

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** A heterozygote got the weight of `effect_type=recessive` or `TEST=REC`.
- **Cause.** Only the PGS Catalog's flags were checked, and `dosage_1_weight=0` counted as unset.
- **Fix.** Any model but the additive one, any weight per dosage, and a `weight_type` of odds or hazard ratios are refused.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_weight_that_is_no_additive_effect_is_refused`
