# H110: one incomplete batch blocks the whole restore of a backup

Status: fixed. No release has it.

- **Found** by a model that tested backups, with a batch that the cluster lost before any run had copied it.
- **Symptom.** `backup restore` restored nothing, although the files of all earlier batches were whole.
- **Fix.** It restores the other batches, the freezes and the genes, and then fails with the batch's name. See [Backups](../backup.md).
- **Test.** `test_batch_that_was_never_copied_blocks_no_earlier_data`.
