# W197: another batch's insertion removes the copies of a SNP's REF

Status: fixed.

- **Found** by a model that reviewed the fix that caused it. No release has it.
- **Symptom.** For `rs1 A` of `A>G`, a carrier of `A>AT` scored 0.
- **Cause.** The fix of W139 subtracted every allele whose span is inside REF.
- **Fix.** Only a record with an allele of the same type, SNP or indel, is subtracted, as `bcftools merge -m both` would join it.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_insertion_of_another_batch_is_another_variant`
