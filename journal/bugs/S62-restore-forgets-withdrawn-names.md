# S62: a restore that omits a batch forgets its withdrawn names

Status: fixed. No release has it.

- **Found** by a model that tested the fix of [H110](H110-incomplete-batch-blocks-restore.md), which caused it.
- **Symptom.** Another batch's `##PEDIGREE` line showed the name of a withdrawn sample of the omitted batch.
- **Fix.** The restore records those names too. See [Backups](../backup.md).
- **Test.** `test_sample_of_the_omitted_batch_stays_withdrawn`.
