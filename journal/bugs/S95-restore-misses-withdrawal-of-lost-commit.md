# S95: a restore returned a withdrawn sample after a recovery had lost its batch's commit

Status: fixed.

- **Found by** a model that tested the operator's tools with random sequences.
- **Symptom.** Ingest, backup, withdrawal of S, and a forced recovery without the record of the commit. `backup restore` exited with 0 and served S,
  although the withdrawal's record was intact. An INFO key that was erased after the backup returned too. If a later batch had reused S, the
  restore refused the whole batch.
- **Cause.** A withdrawal's event has sample indexes, and only the commit's record has the names. Without it the recovery wrote no name tombstone,
  and backups and restores compared only hashes of names.
- **The same mistake elsewhere.** The commit of a restored batch is also the only record of its batch ID. Without it, a restore did not recognize
  the batch, and undid even `withdraw --batch`. A `backup create` after the loss kept the batch without the withdrawal.
- **Fix.** The catalog's export lists the last record of each such batch. `src/backup/lost_commits.cc` finds the batch in the backup, and derives
  pages of withdrawn names from the backup's manifest, which then count like a name tombstone. A restore stores those pages before any batch. The indexes
  and the erased keys also apply directly, so an unreadable manifest loses nothing. A batch that was ingested with such a name after the recovery is reported, as for S67;
  one that reused it before is kept.
- **Options.** Adding the withdrawal only to the backup's own record would make the restore demand the erasure of a sample that had reused the name (L74).
  Storing the batch ID in each record would not help the stores that exist, so a restored batch is recognized by its name and commit time, which a restore keeps.
- **Related.** Until such a restore, the catalog lacks the names: [S96](S96-recovery-forgets-names-of-lost-commit.md).
- **Cost.** Three new fields of `proto/backup.proto`. Each export of the catalog replays its events once.

**Regression tests.**

- `tests/cluster/test_restore_lost_commits.py`
