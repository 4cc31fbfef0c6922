# Leads on the catalog, etcd and recovery

"Read" means that a model read the code and the journal, and ran nothing for that lead.

| Lead | What was run or read | Result |
|---|---|---|
| The pages of S73 count twice in a merge | A restore on one side of a fork, and a reused name on the other | Fixed as L93 |
| H71: a merge compares no page of names with parts | Parts on one side of a fork, and a restore's page on the other | Fixed as S92 |
| A full catalog with a pending event blocks backups | Freezes until etcd's quota, and then `backup create` | Fixed as H156 |
| Voter placement does not normalize rack labels | The policy's unit test, and no cluster | Fixed as H153 |
| L62: a third exit of etcd deletes an intact member | Killed one voter's etcd 5 times | Refuted: the data is moved aside and copied again. The watch that ends during a check and the compaction during a load are untried |
| A forced recovery that misses two running machines leaves a catalog that refuses requests | Paused 2 of 9 machines during it, and resumed them, once | Not reproduced: the catalog served both batches. A returning record that it lacks stops it by design, with no wrong answer |
| L48: the other content of a part is deleted | Read | A documented limit: the recovery names the loss, and needs `--allow-incomplete` |
| L42, L53: a recovery of format 2 refuses an ambiguous stripe | Read | A documented limit that gives no wrong answer: it refuses, and deletes nothing |
| L52, L58: stale chunks on the very nodes of their slots count as linked | Read | Untried. It needs a store of format 2 that loses its catalog before the origin event |
| L6: an interrupted write that a connection had accepted takes effect | Read | A documented limit: a client cannot recall a request, and nothing was acknowledged |
| L64: the tests that were not run with etcd 3.5 | | Untried |
| etcd's own unsynced writes; damage that hides a key; a watch that drops a delete; a member behind a partition during a cold start | | Untried |
| A repeated `ingest --abort` writes no records | Read: `get_parts` replicates them | Settled by an earlier fix |
| A replaced catalog serves the unaudited steps of an ingest | Read: the dispatcher checks the lease | Settled by an earlier fix |
| `check_reservation` drops parts after a restore has imported a withdrawn batch | Read: `is_imported_withdrawal` | Settled by L83 |
| A restore imports a withdrawn name that an unfinished ingest has reserved | Read: `check_reserved_names` | Settled by S67 |
| `backup create` on a redeployed cluster gives the snapshot the present time | Read: `merge_catalog` keeps the former time | Settled by S69 |
| A tie between the versions of an interrupted erasure; a forked catalog with a restripe; `migrate_withdrawn_names` without a manifest; `--damaged-only` right after a recovery | | Untried |
| `cluster configure` remembers no `--base-port`, `--state-directory` or `--coordinators` | Read | They apply only to new hosts and disks, and lose nothing |
