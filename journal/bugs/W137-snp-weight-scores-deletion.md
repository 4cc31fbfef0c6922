# W137: a SNP's weight goes to a deletion if the other allele is `A/T`

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The weight of G was applied to `GA>G`.
- **Cause.** A cell with `/` was discarded, so the other allele matched anything.
- **Fix.** Each listed allele gives its own patterns.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_weight_matches_only_its_inferred_alleles`
