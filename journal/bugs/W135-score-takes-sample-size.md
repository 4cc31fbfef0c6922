# W135: METAL's sample size is scored as the weight

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** Every allele scored +18,000.
- **Cause.** `Weight` was always a weight.
- **Fix.** It is refused beside `Zscore`.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_weight_that_is_no_additive_effect_is_refused`
