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
- **Not covered.** Lost unsynced writes and full disks. Partitions came with the second check, below.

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
outages of the whole cluster, the slowest command took 7.6 s.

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

## Second check: the speed work after 305747b

The checker, again a model that wrote none of the code, read the changes to the catalog, ingest, scans
and TLS as they landed, and parts of the codec. They added these promises, or changed what keeps them:

| Change | Promise | Checked by |
|---|---|---|
| Plans come from a majority of coordinators | P2, P3 and withdrawal hold at a coordinator that lags or is cut off, and across voter replacements, cold starts and a recovery | Reading, record |
| A position-major chunk gets its digest when first built | Each layout re-encodes the other byte for byte, on every CPU | Transposition check |
| New GT, site and predictor codecs; streamed ingest | Cells return as they were ingested, under any geometry and memory limit | Random inputs, shared inputs |
| Columnar output, recycled buffers, reused pages | No answer changes | Comparison with 305747b |
| A position-major chunk may share its stripe's machines | 37 machines survive any 4 losses, or 3 and a corrupt chunk | Every combination, from the file listing of 84 stripes |
| A TLS provider and cipher of its own | The cipher is AES-128-GCM, and refuses a changed record | Reading: [library-review.md](library-review.md) |

### Additions to the record

- **Partitions**, by nftables in a private network namespace. Clients still reach a machine that is cut
  off. The cut is total or one-way, or covers only etcd's peers or only the coordinators' calls to each
  other; a machine may stay cut off until its voter is replaced.
- **Pinned scans.** Right after each acknowledged ingest or withdrawal, a scan goes to each faulty
  coordinator alone. It may be refused, but must not be stale.
- Seeds that are 3 modulo 4 have 39 nodes, enough for heartbeats to be relayed.
- The exemptions for the first check's finding 7 are gone.

On a build whose plans skipped the majority, 12 s of faults gave 114 violations: missing batches,
returned withdrawn samples, and batches that disappeared.

| Commit | Seed | Faults | Scans | Pinned scans answered | Ingests | Withdrawals | Cells (M) | Outcome |
|---|---|---|---|---|---|---|---|---|
| b94c916 | 101 | 26 | 823 | | 93 | 57 | 16.0 | No violation; before the additions |
| b94c916 | 102 | 26 | 921 | 247 of 383 | 83 | 46 | 19.8 | No violation |
| 07da814 | 105 | 20 | 763 | 191 of 387 | 84 | 53 | 15.8 | No violation |
| 09a1f5c | 107 | 17 | 475 | 275 of 359 | 75 | 45 | 11.4 | The recorder dropped the output of 5 pinned scans that ended at their timeout, and was corrected |
| 09a1f5c | 107 | 17 | 512 | 307 of 383 | 73 | 53 | 10.7 | One ingest was aborted: finding 10 |
| be134c5 | 108 | 20 | 618 | 228 of 392 | 86 | 56 | 12.4 | 4 scans that overlapped `withdraw --batch` had only some of that batch's sites, with the warning. That is documented, and the checker now allows exactly that |
| be134c5 | 110 | 10 | 546 | 193 of 323 | 71 | 43 | 8.4 | No violation; only replacements, partitions, and old and empty disks |
| 6c40c0a | 108 | 17 | 556 | 196 of 300 | 71 | 40 | 7.4 | No violation |
| d810f2e | 111 | 17 | 517 | 227 of 319 | 65 | 42 | 9.7 | No violation |
| 60cfe0f | 113 | 23 | 832 | 243 of 347 | 62 | 50 | 14.2 | No violation |
| de2c6a6 | 115 | 37 | 1,192 | 589 of 913 | 194 | 125 | 38.0 | No violation; 200 s of faults instead of 75 |
| f78ff2c | 203 | 16 | 618 | 295 of 353 | 78 | 47 | 9.8 | No violation, after the last product change |
| f78ff2c | 206 | 26 | 880 | 219 of 375 | 78 | 49 | 15.3 | No violation, after the last product change |

No run lost a batch, returned a wrong or stale cell, or returned a withdrawn sample.

### Inputs

| Check | Method | Result |
|---|---|---|
| Random inputs | 877 files, spread over the commits, of 1 to 5,000 samples and up to 70,000 sites, with fields, ploidy and contigs that change at segment boundaries, up to 130 alleles, reserved integers, NaN and cells of 1,500 values. Random geometry, memory limit, `--position-fields`, instruction set and withdrawal; some split into several files, and some read while 3 machines' nodes were paused, killed or damaged. Views and counts were compared with bcftools | No difference in 7,509 views and 1,639 counts. 6 ingests had an option out of range, and were refused |
| Transposition | 3,628 of those tiles, transposed there and back under AVX-512, AVX2 and the baseline. 216 were written by d810f2e and transposed by 4a95a68 | Finding 9 |
| Comparison with 305747b | 2,075 random `view` and `count` commands over 1 to 5 batches, on a cluster of each commit | The same bytes, and the same refusals |
| Shared inputs | 52 files, in both layouts, as VCF, as BCF and for one sample | 48 equal bcftools. Two truncated files and two whose contigs interleave are refused, as documented |

The Python arrays were only read, not run. Corrupt chunks under valid checksums were left to the chunk
fuzzer, and nothing ran on ARM.

### Findings

| | Finding | Found by | Change |
|---|---|---|---|
| 9 | **Lost redundancy on mixed CPUs.** With AD and PL, tiles of 128 or more samples were encoded to other bytes without AVX-512, so a node with another CPU could not have rebuilt such a chunk from its counterpart. The values were right. Highway's `FirstN` converts its count to the lane type, where 128 is negative | Transposition check, minutes after fa628fe | c8934e9 bounds the count, before the format was fixed |
| 10 | The delayed first request of a killed ingest replaced its own rerun, which then failed. Nothing was lost | Record, seed 107 | 6c40c0a: a request whose client has disconnected reserves nothing |
| 11 | The cipher's key was aligned only by chance, and its CPU test ignored the operating system | Reading | `alignas(64)`, and the codec's CPU test as well |

Left as it is: `view --memory-limit` bounds the buffered data, and each thread's working memory comes on
top. At 07da814, 32 threads and a limit of 128 MiB took 340 MiB for 10,000 samples, and 1,080 MiB with
`--layout sample`; 305747b took 155 and 593 MiB. At 60cfe0f it takes 146 and 661 MiB, and
`docs/internals/scans.md` states the memory per thread.

## Third check: the speed work after ae8033d

The checker, again a model that wrote none of the code, read the whole change to `src/` and `proto/`
up to 6f84718. c308223 adds only the fix of finding 12.

| Change | Promise | Checked by |
|---|---|---|
| The sample-major encoder works in strips, with choices from a survey of some rows | The bytes are those of ae8033d, on every instruction set and after a transposition | Encoder comparison, transposition |
| Large blocks share mappings, and return their memory with `MADV_DONTNEED` | A release never clears a neighbour | Reading; random inputs |
| Block cutting, page reuse and hedges | No answer changes | Comparison with ae8033d; random inputs under faults |
| Degraded reads demand a rebuild within the grace period | No wrong answer, and no copy remains after the node returns | Demanded rebuild |
| `view` ends with `_Exit` | Its output is complete, and every write error is reported | Output errors |
| Timeouts exclude stalls; grace suspension; the recovery fence | P1 to P5, withdrawal, recovery | Reading, record |

### Record

| Commit | Seed | Faults | Scans | Pinned scans answered | Ingests | Withdrawals | Cells (M) | Outcome |
|---|---|---|---|---|---|---|---|---|
| c308223 | 301 | 23 | 780 | 237 of 317 | 65 | 41 | 13.0 | No violation |
| c308223 | 302 | 20 | 850 | 208 of 307 | 73 | 38 | 18.4 | No violation |
| c308223 | 303 | 20 | 915 | 189 of 306 | 69 | 43 | 17.6 | No violation |
| c308223 | 304 | 27 | 863 | 270 of 362 | 79 | 47 | 14.8 | No violation |

They shared 12 cores with two of the runs of random inputs. The record's batches are too short for
strips, so the checks below cover those.

### Inputs

| Check | Method | Result |
|---|---|---|
| Encoder comparison | 1,600 random tiles of 1 to 1,100 samples and 2,049 to 13,000 sites, through the codec library from before the change and that of 6f84718. They have uncapped GQ, ploidy 1 to 4, four forms of missing cell, up to 20 alleles, PL repeats near the threshold of the marks, and single wide or irregular cells, also in a block's last row. 600 were also encoded under AVX2 and the baseline, and transposed back | The same digests of both layouts and of the cells |
| Whether that comparison can fail | 12 of those tiles, on an instrumented build | 45 passes over strips, of which 12 were repeated because the survey was wrong. Without the repetition, 3 of the 12 tiles differ |
| Random inputs | 385 files, 245 of them with more than 2,048 sites by construction. 166 were read while 3 machines' nodes were paused, killed or damaged. Views and counts were compared with bcftools | No difference in 3,082 views and 667 counts |
| Transposition | 913 of those tiles, and 338 that ae8033d wrote from 101 further files, transposed there and back on the three instruction sets | The same bytes. 2,547 passes over strips, 273 of them repeated |
| Comparison with ae8033d | 800 random `view` and `count` commands over 1 to 5 batches, on a cluster of each commit | The same 4.7 GB, and the same 10 refusals |
| Demanded rebuild | 640 sample scans with 3 of 13 nodes killed, within the grace period of 300 s; then a restart, `wait` and a scrub | All equal bcftools. The first 145 were degraded. 3 primaries were rebuilt, and the surplus copies were deleted |
| Output errors | The four output formats to a file, a slow pipe and `/dev/full`; a closed stdout, a closed pipe, a file size limit, and `--stats /dev/full` | Complete output, or exit code 1 with a message; SIGPIPE for the closed pipe |

Not run: lost unsynced writes, full disks, the Python arrays, ARM, and a delayed copy of a recovery
request, which was only read.

### Findings

| | Finding | Found by | Change |
|---|---|---|---|
| 12 | **Wrong parity with a later ISA-L.** The Reed-Solomon coefficients came from `ec_encode_data_base`, with the tables of `ec_init_tables`. On a CPU with GFNI, later releases lay out those tables differently. Debian 12 and the packages have 2.30 and were not affected; ae8033d was right with both | Reading; with conda-forge's `libisal.so.2.0.32`, 3 of the 4 erasure tests failed | c308223 calls `ec_encode_data`, and the tests pass with both libraries. CI runs only 2.30 |

## Fourth check: a new checker, which also damages metadata

The earlier checkers were never in the repository, and their input had one site list. This one is
`tests/promises/` (`make check-promises`). Its author, a model, wrote none of the code under test. It wrote
the checker from the documents, and reused only the harness that starts processes and the network namespace.

### The promises

| Source | Promise | Checked by |
|---|---|---|
| P1 | An acknowledged batch, also one in parts, survives any 3 faulty machines | Every read. At the end, all cells from both layouts, and again after all machines are killed and 3 stay down |
| P2 | All of a batch or none; an uncommitted or aborted one is never seen; what one read has shown stays | Each answer must be that of one prefix of the commits and of the withdrawals, and later reads have no shorter prefix |
| P3 | A read that starts after an acknowledgment has the batch | The prefixes that its start and end allow |
| P4 | No wrong value | Every cell, site column, tally and carrier against the model |
| P5 | Reads and writes succeed with 3 machines down; a server replaces its own bad files | Any failure that no unknown name explains; `cluster up` and `wait` after each round; no healthy server ends |
| Parts | A commit with a missing part, a commit after an abort, and an abort after a commit fail; a killed step can be repeated | Exit codes, and the later reads |
| Matrix | The three row forms, the five rules for absent cells, `--unlisted`, `--callable`, ploidy on chrY, filters, masks, `--max-af`, remapped AD and PL, merged INFO | The model, for VCF, BCF, PGEN, `count`, `calls`, Python's arrays and Arrow |
| Withdrawal | No later read has the sample or its batch's hidden INFO keys. An overtaken read warns, and changes only that sample's cells. The erasure completes | The model; `status` at the end |
| Freezes, shards | A freeze keeps its batches and is listed. Shards with one digest concatenate to the whole, and digests differ only across a withdrawal | The model |
| Users | An added user can read, and a revoked one never again | Reads with each user's key |

Not checked here: partitions, lost unsynced writes, full disks, expired certificates, catalog recovery, grants
against a modified client and the audit log, which have their own tests; nor `count --groups`, Dask, structural
variants, chrX, and alleles whose normalization moves POS. Configuration files are not damaged, only keys, certificates
and `listed_keys`. A client has no cache on disk to damage; one long-lived Python client keeps its caches
through all faults. Manifests are damaged where they are stored: in commit records and in etcd.

### Runs on the final code

Commit c553315, release build, eight clusters at a time on 32 cores beside other work (load average 140 to 185).
Seeds from 101 had 270 s of faults, and those from 201 had 130 s. Odd seeds run without the nodes' cache.

| Seed | Machines × nodes | Rounds | Faults | Queries | Commits | Withdrawals | Values (M) |
|---|---|---|---|---|---|---|---|
| 101 | 7 | 20 | 70 | 2,923 | 56 | 88 | 50 |
| 102 | 10 × 2 | 23 | 85 | 3,013 | 55 | 93 | 50 |
| 103 | 13 | 20 | 78 | 2,972 | 68 | 99 | 46 |
| 104 | 13 | 24 | 76 | 2,989 | 54 | 94 | 43 |
| 105 | 24 | 22 | 73 | 2,673 | 60 | 94 | 54 |
| 106 | 22 × 3 | 21 | 77 | 3,004 | 56 | 96 | 54 |
| 107 | 22 × 3 | 22 | 79 | 2,980 | 59 | 100 | 72 |
| 108 | 66 | 22 | 70 | 3,054 | 61 | 91 | 58 |
| 201 | 7 | 9 | 37 | 1,238 | 28 | 42 | 42 |
| 202 | 10 × 2 | 11 | 38 | 1,199 | 21 | 50 | 52 |
| 203 | 13 | 11 | 42 | 1,306 | 31 | 53 | 24 |
| 204 | 13 | 9 | 33 | 1,530 | 34 | 36 | 15 |
| 205 | 24 | 11 | 44 | 1,392 | 29 | 41 | 33 |
| 206 | 22 × 3 | 11 | 40 | 1,362 | 29 | 55 | 41 |
| 207 | 22 × 3 | 10 | 37 | 1,526 | 31 | 53 | 25 |
| 208 | 66 | 10 | 35 | 1,520 | 30 | 56 | 45 |
| All | | 256 | 914 | 34,681 | 702 | 1,141 | 703 |

No record has a violation, after the correction of the checker that is described below. Each run's 30 altered
records were all reported. The slowest read took 11.2 s and the slowest write 13.0 s, the clients' own pauses included.

| Subject | Counts |
|---|---|
| Processes | 74 kills, 42 restart loops, 111 pauses, 37 series of short pauses, 41 machines down until repaired |
| Disks | 38 empty, 73 old, 34 foreign |
| Files: flipped, zeroed, truncated, deleted, swapped, stale or foreign | Chunks 122, commit records 58, identity 33, access state and tombstones 62, etcd's database 35, its WAL 33, its membership file 43, credentials 30, any file 48 |
| Voters among a round's 3 machines | 3 in 109 rounds, 2 in 112, 1 in 32, none in 3 |
| `view` | 10,284 as VCF, 2,073 compressed, 2,005 as BCF, 2,050 as PGEN, 4,879 through Python, 645 in shards |
| `count`, `calls` | 6,332 and 6,413, of which 3,259 through Arrow and 714 in shards |
| Reads, with 10,935 listings | 43,132 exact, 209 overtaken by a withdrawal, 2,129 refused as documented, 146 sets of shards across a withdrawal |
| Other operations | 1,053 parts, 129 aborts, 416 writes killed and repeated, 852 required refusals, 350 freezes, 350 revocations, 1,374 reads with a revoked key |
| Nodes, since their latest start | 44,493 relayed calls, 302,618 tasks, 15,390 reconstructed pages |

### Findings

| | Finding | Found by | Change |
|---|---|---|---|
| 13 | **An ingest failed** with `unknown batch` when two other batches were withdrawn during its comparison of REF alleles, which was retried only once. Nothing was lost. 0.1.0 has the same limit | Record, seed 10 on 7 machines; reproduced | Retried after each withdrawal: `test_ingest_succeeds_while_the_compared_batches_are_withdrawn` |
| 14 | A shard fails if a withdrawal changes its freeze while it starts. The documents promised that it finishes | Record, seed 2 | Documented, and allowed for exactly that message. It is deliberate: the digest would be wrong |
| 15 | The documents lacked the ploidy of a missing cell, the GQ and DP of a variant between blocks, the order of merged rows, the site columns under a mask, and `--max-af` beside a withdrawn batch | The model differed | Documented |
| 16 | The upgrade test would have failed from 2037: the catalog ends a user's access at the recorded expiry, whatever the reissued certificate says | A fixture written with a clock 500 days behind | The administrator stands in for an expired user |

Two earlier runs, of separate clusters, each had one write that timed out after 30 s. Both were in the same
30 s, during which reads in both clusters were about 20 times slower and starting a process took 11 s, at a
load average near 150. So the host is the likely cause. The writes succeeded when repeated, and it did not recur.

### Corrections of the checker

No limit, workload or seed was changed to make a run pass; the same records were checked again.

- The first model differed on 141 of 536 reads. Most were spellings, such as `N_UNLISTED=0`, and the gaps of
  finding 15. For the rest the author read `src/matrix/`, so the model is not independent in these cases: a
  filtered record beside a passing one, a half call under rule 2, and overlapping records between blocks.
  The order of the rows at one position is not compared under `--merge-alleles` or `-f`.
- It had overlooked documented rules: a batch without any known ploidy, the refusal of a hidden INFO key, and
  that an operator removes another node's directory and unlisted chunks.
- A read that a withdrawal overtakes is compared with bounds, value by value, and only if it warned. The bounds
  were too narrow four times. The last was on the final code, with 7 reads of seeds 101, 104, 105 and 107, all of which
  overlapped `withdraw --batch` and warned: 5 counts with `--max-af` had finished, as the guarantee requires, and in 2
  reads a batch had lost its site list before a withdrawn sample's cells became missing. The seeds from 201 ran after that.

## After the fixes from 400 servers

62f3e4c adds the shared announcements and the limit on avoided nodes. Seeds 101 to 104 ran on it side by side,
with 150 s of faults each, on 13, 7, 22 (66 nodes) and 24 machines. None had a violation, and each reported all 30
altered records. A reader who had not written the checker reviewed its last correction: it widens the bounds only
for a read that overlaps a batch's withdrawal.

## After the fixes of 0.2.0

One model wrote a new recorder and checker, and another ran them on ed5b519. Neither wrote a fix. Up to 3 machines at a time had process, network,
disk and data faults of 40 kinds; the two runs of 400 nodes drew all of them. No run was repeated.

| Cluster | Seconds | Faults | Whole-cluster outages | Reads equal to the model | Reads failed beside a withdrawal, in an outage | Other commands | Violations |
|---|---|---|---|---|---|---|---|
| 400 nodes on 100 machines | 420 | 64 | 0 | 11,738 | 65, 0 | 755 | 0 |
| The same | 100 | 51 | 0 | 3,162 | 27, 0 | 275 | 0 |
| 9 machines | 420 | 68 | 8 | 6,111 | 39, 253 | 788 | 0 |
| 24 machines | 420 | 72 | 8 | 5,561 | 37, 327 | 701 | 0 |

The checker reported each of 33 or 34 alterations of every record. The slowest read took 21 s, beside two disks with a latency of 4 s.

It covers only biallelic SNPs in batches of up to 500 samples. It checks an erasure by status and file names, and not after a recovery. It accepts
a running query that finishes on its snapshot after a withdrawal, and any concurrent withdrawal as the cause of a shard's failure.
A `--commit` that lost to `--abort` said only "unknown stripe" 8 times, with the right outcome.

## Fifth check: the commands of 0.3.0

A model that wrote none of the product listed the promises of the brief and of the documents again, and extended `tests/promises/`.
Its inputs have multiallelic records, and indels that overlap SNPs and blocks.

### The promises

| Source | Promise | Checked by |
|---|---|---|
| Brief, P1 | An acknowledged batch survives any 3 machine losses | Every read during the rounds; all cells from both layouts at the end, and again after a cold start |
| Brief, P2 | All of a batch or none, and both layouts agree | Each answer is that of one prefix of the commits and of the withdrawals; both forced layouts equal the model |
| Brief, P3 | No partial or stale read while a layout lags | The prefixes that a read's start and end allow. Two reads follow each acknowledgment at once |
| Brief, P4 | No corrupt value is returned | Every value against the model, also in the output of a read that then fails |
| Brief, P5 | Reads and writes succeed with 3 machines down | Any failure that no documented cause explains in a possible state |
| P6 | A rack may take the place of the 3 machines | With `--racks`, half of the rounds give every machine of one rack a fault |
| P6 | A cold start, an ingest and a withdrawal need no rack | All machines are killed, and one rack stays down |
| P6 | After `wait`, two racks lose no cell | Two racks are wiped, and every batch without `--position-fields` is read |
| P7 | A backup restores one snapshot to a cluster of any size | `create` runs throughout the faults. Three of its snapshots are restored to 7, 10 and 21 machines, while 3 machines or a rack are killed. All reads of one, in both layouts and of its freezes, must have one state from the time of that `create` |
| P7 | A killed `create` or `restore` can be repeated, and damage is named | Some first attempts are killed or paused. `verify` must pass after each, and must name a file with one flipped bit |
| `list-damage` | It lists nothing within the promises, and else every batch that cannot be read | It runs each second during the faults. Then three quarters of the machines lose all chunks, and each unlisted batch is read |
| `restore --damaged-only` | It writes the lost chunks again | `list-damage` is then empty, and all cells equal the model |
| `check-stop` | It allows 3 machines or a rack of a healthy cluster, and whatever it allows fails no scan or ingest | It is asked before each round. At the end a set grows while it allows that, and is killed at once |
| `admin restripe` | It changes no answer, fails no scan, can be killed, and fails only beside a withdrawal or an erasure | Below 23 machines, each round drains a machine or cancels that, and a client restripes every batch in turn. At the end a restripe must succeed, and one lies between a backup and `--damaged-only` |
| `score`, `count --per-sample` | The documented sums, and none from a failed query | The model, in the CLI and Python, with masks, filters and bounds |
| Variant lists | The rows of all batches for each allele or ID; an unknown one fails the query unless forced | The model |
| Frequency filters, `--all-sites` | The five bounds, `:minor`, and the refusal of an undefined AF | The model, in all three row forms |
| Masks | A used record without the field fails the query; `keep` and `mask` do as they say | The model must refuse exactly where a success would use such a call. A refusal must name such a record under a row of the query |
| Withdrawal, freezes, shards, parts, users | As in the fourth check | The same |

Besides what the fourth check leaves out, this one does not cover the gene annotation, `restore --batch`, weights files other than
plink2's, the regions and samples that `list-damage` prints, or a withdrawn sample's bytes in a backup's files.

### Runs

Release builds on 6 cores, beside other work at a load average of 300 to 700. Reads include listings. No run was repeated; where the checker was
corrected, the same record was checked again. Each run without a violation reported all of its 53 or 54 applicable alterations.

| Code | Seed | Machines × nodes, racks | Rounds | Reads | Backups | Restriped batches | Values (M) | Outcome |
|---|---|---|---|---|---|---|---|---|
| d759d2e6 | 1 | 14, 7 | 6 | 1,950 | 21 | | 32 | Findings 17 and 19 |
| a93ed1bc | 2 | 28, 7 | 6 | 1,687 | 21 | | 40 | No violation |
| a93ed1bc | 3 | 13 | 7 | 1,739 | 19 | | 18 | No violation |
| af9a35b4 | 4 | 21, 7 | 8 | 2,203 | 25 | | 26 | No violation |
| af9a35b4 | 7 | 7 | 2 | 5,438 | 59 | | 66 | Finding 21, and the `wait` below |
| af9a35b4 | 8 | 100 × 4, 10 | 7 | 2,980 | 39 | | 50 | Finding 21 |
| 50560a9c with restripe | 9 | 10 | 7 | 2,239 | 27 | 35 | 27 | No violation |
| The same | 10 | 14, 7 | 8 | 2,169 | 27 | 27 | 34 | No violation, after the correction below |
| acf94e2c | 11 | 11 × 2 | 3 | 1,975 | 26 | 21 | 28 | One ingest timed out |
| acf94e2c | 12 | 16, 8 | 3 | 2,109 | 29 | 13 | 31 | Two parts timed out |
| e4df1874 | 21 | 14, 7 | 15 | 4,294 | 46 | 36 | 54 | No violation |
| e4df1874 | 22 | 22 × 3 | 9 | 3,101 | 29 | 20 | 35 | One `view` crashed: finding 22 |

Seeds 11 and 12 ran side by side while other work exhausted the host's memory. Both clusters stalled in the same seconds, reads took up to 58 s, and both logged a
stalled disk on tmpfs within 0.1 s of each other. So the host is the likely cause. No read failed or was wrong, and the writes succeeded when repeated.

### Findings

| | Finding | Found by | Change |
|---|---|---|---|
| 17 | Right after a scrub, `list-damage` omitted two batches that could not be read | Record, seed 1 on d759d2e6; reproduced in 2 of 4 attempts | It is [H112](bugs/H112-damage-listing-omits-a-stripe-under-repair.md), which was being fixed |
| 18 | A frequency filter gives one batch the site columns of several, with N_UNLISTED | The model differed | Documented |
| 19 | With `--all-sites` or a variant list, a chrY row without any call of a selected sample can have `./.` instead of `.` | The model differed | Left. The checker accepts both, in only such a row |
| 20 | With those options, `calls` can order the alleles of one position unlike `count` | The model differed | Documented. The checker ignores that order |
| 21 | Of several rows with an undefined AF, `view` names any, not the first | Record, seed 7; 33 of 60 repetitions named a later row | Documented. The checker accepts any row that must fail, and still no row after the first |
| 22 | **A crash.** A masked PGEN export ended with SIGSEGV if `--all-sites` or a variant list added a batch without a selected sample | Record, seed 22; reproduced in 200 of 200 runs | H113. With its fix, 320 random masked queries of that kind equal the model. No run under faults followed it |

Seed 7 also failed a `wait` on 7 machines with one voter down. That refusal is documented, since no standby exists, so such clusters no longer get that fault.
In seed 10 the model demanded a mask's refusal where the only selected cells were no-calls. The documents demand it for calls, and the model was corrected.

### Reviews by name

| Subject | Method | Verdict |
|---|---|---|
| [W103](bugs/W103-assembly-is-not-always-compared.md), `genes confirm` | The programs of 94cd9eca imported five annotations, and the store was upgraded: GRCh37 and GRCh38 with a known gene, two GRCh37 panels without one, and a GTF file with two copies | Holds. 94cd9eca answered all five, four of them wrongly. Those four are refused. A confirmation did not override the known gene, and a backup restores it or its absence. A wrong confirmation gives the wrong rows again, as documented |
| [H111](bugs/H111-rebalancing-refills-a-slow-disk.md) | Reading | Right. Only rebalancing is restricted, so no repair waits. A slow disk is no source of it either |
| [H112](bugs/H112-damage-listing-omits-a-stripe-under-repair.md) | Reading, and the record | Right: an unchanged chunk was stored before the refresh began, so its absence is a loss |
| The phase rule of `tests/harness/expected_merge.py` | Compared with the documents, `batch_profile.cc` and the checker's own rule | As strict: it expects one value, which it takes from the input files. It would differ from the product for a polyploid call such as `0\|./1`, which no test has |
| `tests/promises/__main__.py` since 94cd9eca | Reading | As strict: it only passes `--racks` on |
| [S61](bugs/S61-mask-reveals-withdrawn-format-key.md), [S63](bugs/S63-phase-flag-survives-withdrawal.md) | The inputs now have records in which only the first sample has values, and batches in which only it is unphased. About 1,900 random queries followed its withdrawal, in two of three stores before the erasure | No difference. With the former rules the model differs in 30 and 77 of them. The test that S61 replaced required the leak; its answers are still required under `mask` |
| The fixes of W87, W99, L60, W104 and W105 | 30 commands with other spellings and options than their tests, among them variant lists, `--all-sites` and `score` | Hold. As L60 documents, a name cut from one that no batch has is accepted; that includes a withdrawn batch's |
| `admin restripe` | Besides the record: 94cd9eca wrote and erased batches, one in parts and one with `--position-fields`. The store was upgraded, grown and restriped. Then all voters got their etcd from before the restripe; then etcd and 3 disks were lost | Holds. The old catalog refused to serve and deleted no chunk, and each recovery gave the same answers |
| `test_erasure_without_spare_machine` (S39) | Reading | **A changed requirement:** an operator must now run the restripe. Its assertions are stricter |
| The other changes to `tests/fault`, `tests/cluster` and `tests/harness` since d759d2e6 | A comparison of syntax trees, without docstrings | As strict. No timeout, workload or seed of a fault test has changed. `test_etcd_defragmentation.py` now matches only etcd's records that have a value |
| `tests/cluster/test_restripe.py` | Reading | It compares answers and the stripes on the disks after each step. Its margin is compared only once the cluster has settled, because rebalancing can lower it from 4 to 3; the guarantees now say so |
| `tile_stripe_fixture.h` (3a6a4ed1), `harness/certificates.py` (00878173) | Reading | As strict: the only repeated message is no operator, and an expired certificate has the same end date |
