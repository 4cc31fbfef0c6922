# W206: `score` counts separate records without IDs once in ALLELE_CT

Status: fixed.

- **Found by** a model that tested the fix of W140, of which it is a regression.
- **Symptom.** `100 . A G` and `100 . AT A` gave ALLELE_CT=2 for 4, and 0 with a score for a sample that is missing in only the first.
- **Cause.** All records of a position without an ID had one key. Also, a variant was counted with its first weight even if a frequency filter dropped that, or it was skipped.
- **Fix.** Such a record's key has its alleles if some batch has several records there, and otherwise its type. The records that one weight matches are joined. A variant counts with a weight that is scored.
- **Cost.** Under a frequency filter, a weight is refused if another weight of its record changes an earlier base, since the two may be in different blocks.

Tests:

- `tests/cluster/test_reference_weights.py::test_records_without_ids_are_the_variants_of_the_joint_call`
- `tests/cluster/test_reference_weights.py::test_variant_counts_with_the_weights_that_are_scored`
