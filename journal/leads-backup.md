# Leads about backups and withdrawals

A model tried these after version 0.3.0. "Existing test" means that it ran and passed.

| Lead | What was run or read | Result |
|---|---|---|
| A restore of an omitted batch forgets a later `--keep-info` | The decision before the omission: existing test of S74. During it: a new test | Fixed as S91 |
| `withdraw S` and `withdraw --batch` do nothing after a partial restore | New test | Fixed as S66 |
| `--damaged-only` cannot restore a site chunk that an erasure has rewritten (C10) | Read `backup.md`: it restripes the batch; `test_backup_losses.py` passed | Settled earlier. An erasure beside lost chunks still waits for them, and `status` says so |
| No power cut tests a backup, a restore or a restripe | Existing `test_power_fails_during_create`; read `test_restore_power_cuts.py` | Settled earlier |
| One snapshot file (C9) | Existing `test_either_snapshot_file_restores_the_backup` | Settled earlier. Only `verify` reads earlier files, as documented |
| Headers name a withdrawn sample during a restore (C6) | Existing `test_restore_withdrawals.py`; the names are imported first | Settled earlier, but for S89 |
| A backup keeps a withdrawn batch (C8); a new cluster knows no later withdrawal | Existing `test_withdrawn_batch_stays_until_it_is_pruned` | Documented limits. Each run names the batch |
| A batch with a damaged file changes the order | Existing `test_failed_read_changes_no_order` | A documented limit, with exit code 1 and a notice |
| Nobody searched a backup or restriped chunks for withdrawn bytes | Existing `test_later_runs_copy_only_changes_and_drop_withdrawn_cells`. A search for a marker string found none even before the withdrawal, since chunks are compressed | [Not reproduced](leads-security.md) for restriped chunks either |
| `create` is slow with 3 paused machines | 14.7 s for 14 chunks on a loaded machine, exit code 0 | No failure. Untried for a large store or a rack |
| `--damaged-only` fails directly after a recovery | Twice, without damage: exit code 0 | Not reproduced |
| `create` on an emptied cluster of the same ID | New test of W208; S69 keeps the backup's time | Fixed as W208 |
| An interrupted run's files of an omitted batch stay | Existing `test_unknown_batch_with_a_withdrawn_sample_is_named` | Settled earlier |
| An omitted, restriped batch is checked only in its latest range | Read only: the check calls `select_readable_commit()` | Refuted by reading |
| `create` tells the operator to repeat a withdrawal that is not lost | A tester's script | One case fixed as L91; untried with returning machines |
| A restored store of 0.1.0 gave other `view` text | Existing `test_release_upgrade.py`; no further runs | Not reproduced |
| A paused restripe's write grant outlives a withdrawal | Read only: `restripe.md` documents it, and the erasure is incomplete until those chunks are deleted | Untried |
| `user revoke admin` leaves the set-up key valid | `user add admin`, `user revoke admin`, `samples`: all exit with 0 | Fixed as S93 |
| A commit's audit line has `manifest`, while `manifest_frame` is stored | Read only: nothing compares them. It needs a modified client with the ingester role | Untried |
| A gene with many names; 20,000 ALT alleles beside FORMAT/LEN; relays; malformed chunks; racks and full disks during a restripe | Nothing | Untried |
