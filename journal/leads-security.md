# Leads on privacy and security

"Read" means that a model read the code and the journal, and ran nothing for that lead. Those about backups are in [their own file](leads-backup.md).

| Lead | What was run or read | Result |
|---|---|---|
| A long block's bound, and an earlier version's exact ends | New tests | Fixed as part of S44 |
| After drains, withdrawn cells stay on the live machines (S39) | Read | Fixed as S78 |
| Names stay in commit records, etcd's log and the audit log (S59, S63) | New test of a damaged record and an unfinished one | Both fixed as part of S84, which is open for etcd's log. The audit log and a remaining batch's manifest keep names, as documented |
| Headers return a withdrawn name (S7, S37, S42) | New tests | The IDs of FILTERs, keys and ALT lines are fixed. S77 is open for contigs |
| Restriped chunks keep a withdrawn sample's bytes | 500 kB of random cells were withdrawn, restriped with `--node-config` from 7 to 10 machines, and erased; once | Not reproduced: the largest chunk file fell from 516,096 to 8,192 bytes, and the backup's largest file from 509,265 to 375 |
| A node with a slow clock serves a user past the end date (S24) | A clock one hour behind: after a step, after that machine's restart, and after a cold start; once each | Not reproduced: 12 s later the node refused the user. It takes the voters' time when it starts |
| A host of 0.1.0 accepts any key of the root until its first `listed_keys` (D15) | Read | A documented limit. That release kept no list, so the host cannot know the keys |
| A modified client reads the stored FORMAT keys and widths (S16) | Read | A documented limit, and not refuted. The remaining samples' tiles are decoded with them, so a fix must rewrite every tile of the batch |
| Any user's key reads every sample. `withdraw` misses a person's second name | Read | The documented roles. The store has no identity of a person beyond a name |
| A revoked host keeps its etcd connections among the last 4 voters, or as a leader that refuses (S18) | Read | `user revoke` then fails, and says so |
| A partitioned member serves such a connection between its return and its restart (S29) | Read | Not refuted. The grant keys are replaced again afterwards, and the procedure blocks the host's address |
| An unlisted `etcd.crt` at a shared address, or at a name that ends in a dot (S2, S28) | Read | A documented limit of etcd, which refuses only serial numbers and addresses. `--certificate` revokes it |
| A node that missed a revocation returns its records, and 3 such machines accept a fence (S3, S32, S33) | Read | It returns only what the host could read before. The fence needs 4 lost machines, which is outside the promises. Shared certificates are untried |
| One user's many connections can exhaust a server's memory (S5, M13) | A new test with 24 incomplete requests | Reproduced, and open as M45 |
| `GetNodeStatsRequest` drops caches without an audit line (S26) | Read | A documented limit. It needs the admin role, and reads and changes no stored data |
