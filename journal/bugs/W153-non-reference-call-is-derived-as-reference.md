# W153: a call of `<NON_REF>` is derived as `0/0`

Status: fixed.

- **Found by** a model that compared answers with bcftools and plink2.
- **Symptom.** A sample with `2/2` in `A T,<NON_REF>` is `0/0` for another batch's `A>G`.
- **Cause.** Rule 2 took every call of another record as a non-carrier.
- **Fix.** `<NON_REF>` and `<*>` are ambiguous alleles, so their carriers are missing, and AF is undefined.
- **Cost.** Rule 2 takes two derivations in the variant records of a gVCF.

Tests:

- `tests/cluster/test_frequency_bias.py::test_call_of_an_unspecified_allele_is_not_reference`
