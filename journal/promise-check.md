# The independent promise check

The checker's author, a model, wrote none of the code under test. It listed the promises, read the
code that keeps them, and recorded clients under faults with a recorder and a checker that share
nothing with `tests/fault/`.

## The promises

| Source | Promise | Checked by |
|---|---|---|
| P1 | An acknowledged batch survives 3 losses, a cut of the whole cluster, and 3 more after `wait` | Record |
| P2 | All of a batch or none; it never disappears; both layouts agree; one of two rival ingests commits | Record |
| P3 | A scan that starts after an acknowledgment has the batch | Record |
| P4 | No wrong cell, count or INFO value, also in the output of a scan that then fails | Record |
| P5 | Scans, counts, ingests and withdrawals succeed with 3 machines down | Record |
| Withdrawal | No later scan, count or freeze has the sample; AC, AN and AF exclude it; recovery does not restore it | Record |
| Erasure | `is_complete` means that no old chunk is on a disk | File listing |
| Freezes | A freeze has the same samples at any later time, withdrawals aside | Record |
| Ingest | A killed or paused ingest can be repeated, and its chunks are reclaimed | Record, file listing |
| Catalog | With all etcd data lost, it refuses to serve, and `recover-catalog` restores it | Record |
| Maintenance | A former leader publishes and deletes nothing that is needed; damaged machines heal without an operator | Reading, record |
| Node | A write is acknowledged after the `fsync` of file and directory | Reading only; `tests/fault/` drops unsynced writes |

## Method

13 machines on one loaded host, with `erasure_delay_seconds = 0` and a grace period of 1 or 3 s.

- **Load.** Two ingesters, which also kill, pause and race their own commands and reuse withdrawn
  batch names. One client withdraws samples and batches and creates freezes. Four run `view` and
  `count`; two of those stop their process for 1 to 5 s in mid-scan, so that erasures overtake it.
- **Faults.** Each round gives 3 machines one fault each: kill, pause or repeated short pauses,
  of all processes or one; restart loops; an empty or old disk; damage to chunks and records while
  running; damage to any file, or to etcd's database, while stopped. The next round starts when
  `wait` returns. From seed 5 on, a machine may also stay down through a `wait`, which replaces a
  voter, and odd seeds have 2 nodes on each machine. Every fourth round kills all machines, and 3 return empty or old.
- **End.** All etcd data is deleted, 3 disks are rolled back, and the catalog is recovered.
- **Not covered.** Partitions, lost unsynced writes and full disks.

## Runs

Scans are `view` and `count` commands. The ingests include those killed, paused and raced on purpose.

| Seed | Faults | Scans | Ingests | Withdrawals | Cells (M) | Outcome |
|---|---|---|---|---|---|---|
| 1 | 20 | 579 | 73 | 41 | 10.1 | One count failed: finding 7 |
| 2 | 53 | 1,233 | 146 | 96 | 29.4 | A node did not restart, which also kept the erasure pending: finding 5 |
| 3 | 47 | 1,266 | 157 | 98 | 34.4 | One scan failed with "unknown batch" during `withdraw --batch`: finding 7 |
| 4 | 20 | 814 | 88 | 62 | 15.4 | One scan named a sample of a batch that was being withdrawn. The refusal was right, and the checker was corrected |
| 5 | 37 | 1,436 | 159 | 95 | 35.3 | No violation |
| 6 | 26 | 669 | 85 | 52 | 14.2 | No violation |
| 7 | 50 | 1,371 | 181 | 111 | 42.6 | No violation |
| 8 | 23 | 642 | 76 | 50 | 9.2 | No violation, at `d0320b7`, after all of the changes below |

No run lost a batch, returned a wrong or stale cell, or returned a withdrawn sample. Outside the
outages of the whole cluster, the slowest command took 7.6 s. The checker was not itself tested on a
build with a guard removed.

## Findings

| | Finding | Found by | Change |
|---|---|---|---|
| 1 | **Lost data.** A `withdraw` request that a paused coordinator or an open prompt delayed resolved its names anew, and erased the corrected batch that had reused them | Reading; reproduced | The request carries the sequence of its dry run, and spares later batches |
| 2 | **Wrong answer.** etcd has no checksums in its database. With a changed value one member listed a wrong freeze name; with a damaged manifest `cluster up` failed after 5 minutes | Reading; reproduced | Each value has a CRC32C, the head and batch records are compared with the events at load, and the member is emptied and copied again |
| 3 | **False status.** A recovery forgets unfinished ingests. Their chunks kept a withdrawn sample's cells while `status` said complete | Reading | `status` names the files and stays pending |
| 4 | Three coordinators that reached etcd but not each other rotated the leadership: 5 elections during 25 ingests. The guard covered only two | A new test | A former leader waits until it has reached any successor |
| 5 | A flipped bit in `identity.toml` kept a node down as another cluster's | Record, seed 2 | The file has a checksum |
| 6 | A corrupt record counted as a copy until the next scrub | Reading | A node also removes them at start. Damage while it runs still waits for the scrub, as for chunks |
| 7 | A running `count` fails when one of its samples is erased, and a running scan when one of its batches is withdrawn. The documents promised otherwise | Record, seed 1 | Documented, and allowed by the checker from then on, for commands that overlap that withdrawal. Fixed later: see below |
| 8 | **Wrong answer.** A plan of more than 100,000 slots arrives in pages. After a withdrawal and its erasure between two pages, the scan would return missing cells without a warning | Reading; not reproduced on a cluster | The page is refused, and the client plans again |

Options that were not taken:

- For 2, etcd's `--experimental-initial-corrupt-check`, which was not tried: a comparison of two
  members' hashes cannot say which of them is damaged.
- For 3, deleting the unlisted chunks. After more losses than the promises cover, they may be the
  only copy of an acknowledged batch.

Finding 7 was fixed after these runs, which therefore do not cover the fix. A count had failed on
purpose, because its denominators would change between rows; but the withdrawal promise requires it
to finish, and each row states its own AN. Its fallback scan of a tile had planned anew by sample
name. It now reuses the count's snapshot, so an erased sample keeps its index and decodes as missing.
A withdrawn batch loses its site chunks too, so its rows cannot be continued as missing cells. Its
stream ends instead, and the merge treats it as a batch that lists no later site.

Left as it is: after an election, a machine that is down makes a finished erasure show as pending.
The new leader cannot know that machine's disk, and the error is on the safe side.

A paused coordinator can also execute `admin pause-maintenance`, `admin drain` or `genes import`
late, after a newer command. None of them affects a stored cell. Fixed later: each request has a
random id, which its transaction stores, so a second copy changes nothing.

Still undetected in an etcd member: damage that hides a key or uncovers an earlier value, outside
the head, the events, the manifests and a batch record that is present.

## Review of the fault suite's checker

The exemptions for a scan that overlaps a withdrawal are narrow. A failure is allowed only if the
scan names the sample, overlaps its withdrawal, and says so. Missing cells are allowed only for that
sample, in a scan that names none. One gap was closed: the checker accepted those cells without the
warning that the guarantee promises. Its workload has no `count`, freeze, INFO value or batch
withdrawal, which is why it did not meet finding 7.

## Repeat after the last fix

On bf41bb0, seed 31. The first run reported one `view` that ended by SIGHUP, 77 s in. That was when the
shell that had started the check in the background ended, and the scan had returned nothing wrong. The
same seed in the foreground checked 19.8 M cells and found no violation.
