# D101: VEP's row of a multiallelic indel is in no batch

Status: fixed.

- **Found by** a model that tried the leads on lists.
- **Symptom.** For `CAA>C,CA`, the row with the Allele `A` and without REF was refused.
- **Cause.** VEP removes only the first base of such a record, but the row was read as a replacement or an insertion.
- **Fix.** It is also compared with the spelling of multiallelic records. Matching the trimmed allele was rejected: without REF it would fit other alleles.
- **Remainder,** found by another model. VEP removes no base if the alleles differ in their first, as in `GA>AA,G`. That spelling is compared too. It follows VEP's documented rule; VEP was not run.
  With a stated REF, such an indel was missing too.
- **Cost.** Up to two more patterns for such a row.

Tests:

- `tests/cluster/test_variant_meaning.py::test_vep_row_of_a_multiallelic_indel`
