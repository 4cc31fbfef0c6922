# W156: from ALT allele 63 on, reference calls become missing

Status: fixed.

- **Found by** a model that tested extreme inputs.
- **Symptom.** If one allele of index 63 or more overlaps a row, the carriers of all of them are missing: AN is 126 for 200.
- **Cause.** Those alleles shared one bit of `Evidence::overlapping_alleles`.
- **Fix.** `AlleleSet` lists the high indexes.
- **Cost.** `Evidence.high_allele_indexes` is new in the protocol. A node of an earlier version ignores it, and so counts as
  before.

Tests:

- `tests/cluster/test_frequency_bias.py::test_overlap_of_a_high_allele_index_is_exact`
