# W167: a restored batch left its freezes for good

Status: open. It is fixed but for two cases with the freezes of an earlier version.

- **Found by** a model that tested backup and restore.
- **Symptom.** After a forced recovery had omitted a batch, `backup restore --batch` returned it. Its freezes answered without it.
- **Cause.** The restore gave it a new `commit_sequence`, which alone decided its membership.
- **Fix.** The commit finds the omitted batch by its batch ID, or its lost commit by the backup's sequence, and records the former place and
  the freezes of that time. A whole restore also adds a batch to an existing freeze that the backup lists with it, which repairs earlier
  restores.
- **Second fix.** A cluster that is deployed again keeps its ID, so a batch of the earlier deployment could be taken for the lost commit with the
  same sequence, and join its freezes. The event after a lost one has that one's digest, which now decides:

  | The backup has | The digest of its commit |
  |---|---|
  | `commit_event_digest` | That field |
  | Only the batch's record, as in earlier releases | Is computed from the record and the catalog's preceding event |

  If the next event is lost too, the backup must share a batch or a disk ID with the cluster.
- **Rejected.** Rewriting the freezes in the commit: each may have 256 KiB, and a merge would take the change for another freeze. A deployment ID in each event:
  no stored backup has it, and it does not tell two forks of one deployment apart.
- **Cost.** Two new fields in the batch record. In a snapshot, 16 bytes per batch and 8 per node.
- **Third fix.** A backup of an earlier release has no disk IDs. If it has no batch in common with the cluster, and its digest cannot be compared, because an adjacent
  record is lost too or a restore or a merge wrote its commit, the cluster ID and the sequence are all that the two have in common. The lost commit and a batch of an earlier
  deployment then give the same catalog and the same backup, so no rule is right for both. If a freeze depends on it, the restore now refuses, and `--backup-origin` decides.
  The refusal comes at the commit, so the repetition copies that batch again.
- **Fourth fix.** A model found that a freeze which a backup first saw during the omission was recorded without the batch. A restore to a new cluster then gave it other samples, with exit code 0. `create` now sends the batches
  that only it has, and the coordinator lists them in the freezes that a restore would return them to, by the same function. The next run repairs an earlier snapshot, while that cluster has the freeze.
  - A run also replaced the snapshot's disk IDs, so afterwards a batch of an earlier deployment counted as one of this. Each batch that the catalog lacks now keeps its `sequence_origin`.
  - Where that is unknown, the freeze lists the batch as undecided, and `--backup-origin` decides at the restore. The cost is three new fields.
- **Fifth fix.** A model restored a backup to a new deployment, created a freeze, and lost the record of a restored batch's commit before the next backup. No backup had that commit's digest, so the batch
  counted as one of an earlier deployment, and left the freeze. A freeze now lists its restored batches and their positions, at about 14 bytes each. After the upgrade, one event per earlier freeze adds that list, and another one a batch that was left out then and has returned.
- **Remainder.** Where the record was lost before the batch was listed, the catalog and the backup equal those of a batch that this cluster never had, so no rule is right for both.
  A merge of two histories, of which only the discarded one has that event and only the kept one has restored a member, adds a `.recovered-` copy of the freeze without that member, and warns. The freeze itself stays right.
  That case has no test. Untried: `merge_freeze()` could skip a write that keeps the freeze's ID.

**Test,** which is expected to fail:

- `tests/cluster/test_stored_restoration.py::test_stored_freeze_keeps_a_batch_whose_commit_was_lost_before_the_upgrade`

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_restored_batch_rejoins_its_freezes`
- `tests/cluster/test_restored_identities.py::test_batch_of_an_earlier_deployment_joins_no_freeze`
- `tests/cluster/test_restored_identities.py::test_only_batch_rejoins_its_freeze`
- `tests/cluster/test_restored_identities.py::test_restore_refuses_to_guess_the_deployment`
- `tests/cluster/test_restored_identities.py::test_backup_lists_an_omitted_batch_in_a_new_freeze`
- `tests/cluster/test_restored_identities.py::test_backup_does_not_guess_the_members_of_a_freeze`
- `tests/cluster/test_restored_identities.py::test_batch_whose_restore_is_lost_rejoins_its_freezes`
- `tests/cluster/test_stored_restoration.py::test_stored_freeze_lists_its_restored_batches_after_the_upgrade`
