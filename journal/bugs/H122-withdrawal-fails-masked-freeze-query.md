# H122: after a withdrawal, a freeze's masked query of other samples fails

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** The only sample with a GQ in a record is withdrawn, and `count --min-gq` of the others then fails.
- **Cause.** The record loses the key, so that it does not reveal the withdrawn sample, and a record without the field is an
  error.
- **Fix.** In a batch with a withdrawal such a record is masked, as its missing values were, and a warning names the batch.
- **Cost.** A record that never had the field is masked there too. With `--absent-mask-field keep` the answer still changes,
  because the record must equal one that never had the key.
- **Failed first.** Sparse chunks did not serve `--absent-mask-field mask`, so every masked PGEN of such a batch read its tiles. The client now masks those rows itself.
- **Changed tests.** `test_mask_does_not_reveal_the_field_of_a_withdrawn_sample` and `test_masks_answer_as_in_a_batch_without_the_sample` required the refusal.

Tests:

- `tests/cluster/test_withdrawn_mask_fields.py::test_withdrawal_changes_no_masked_answer_of_a_freeze`
