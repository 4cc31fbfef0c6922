# W222: a withdrawal changed other alleles' AN in merged rows

Status: fixed.

- **Found by** a model that compared answers before and after a withdrawal. The fix of [S58](S58-withdrawal-reveals-private-variants.md) caused it, so no release has it.
- **Symptom.** With `view --merge-alleles`, the AN of 3 of 159 other alleles changed. The remaining samples of the batch also lost their DP and AD in such a row, and a private
  record that shared one allele with the row showed its others.
- **Cause.** A private record left the row before the merge. Its span had decided the other batches' derived cells, and its presence which of their records joined.
- **Fix.** Private records are merged like all others, so each cell has the same evidence. The row then omits the alleles and REF bases that only they have, as a split row
  omits alleles; no remaining sample carries those. A private record without an ALT allele of the row gives no ID, QUAL, FILTER or INFO, and none makes a region select the row.
  A seeded test has the same AC and AN as 59e34c3b.
- **Remainder,** which another model found, and fixed. Under `-f`, a sample that carries the private allele in a failing record went from `./.` to `0/0`, and AN from 6 to 8. Its batch's record
  had all remaining alleles of the row, so its other records were not examined. They now are if the row omits a private allele.
- **Options.** Deriving over the former span with the record left out would still lose the stored fields, and change the groups.
- **Cost.** The cells show that the batch has a record there, which its derived cells did too. In a batch with a withdrawal, a merged query of a local field also reads LAA or LA.

**Regression tests.**

- `tests/cluster/test_private_variants.py::test_merged_row_keeps_the_calls_of_a_private_record`
- `tests/cluster/test_private_variants.py::test_withdrawal_changes_no_count_of_a_merged_row`
- `tests/cluster/test_private_variants.py::test_merged_row_keeps_its_counts_beside_a_filtered_private_allele`
