# The fixes of 0.4.0: checks, decisions and costs

Each bug has its file in `bugs/`. All testers and authors were models.

## Testers of 0.3.0

| Part | New bugs | What held |
|---|---|---|
| The core | H148 to H150, S88 | 2,973 answers in 3 recorded runs with 31 fault rounds, with packet-filtered racks and up to 70 nodes. No read by an ended or revoked user succeeded |
| Clients | W187 to W191, W193, W194 | 2,815 queries beside 57 ingests, 49 withdrawals and 17 kills or pauses |
| Operators' tools | L87, L88, W192, S86, S87, H147 | 1,283 reads across 27 restores, and 216 across 22 forced recoveries |

The record was not checked against every promise: no corruption was injected, and the races of W113 to W115 were left out. etcd 3.5 and the packages were not tried.

## Testers of the fixes

| Fixes | Regressions | Remainders |
|---|---|---|
| Tables, lists and scores; H115 to H117 | W196 to W199, D94, D95 | L89, W108, W131, W140, W141, W177, D83 |
| Backup, restore and withdrawals' identity | W200, H151 | S66, S67, S86, W192 |
| Derived cells and snapshots | D96, W159, W161, W201, W203 | W111, W146, W204 |
| Margins | L80 | L67, L75; and the new L90 |

## Testers of 8087d17c

They also got the fixes that nobody had tried. Each only read about half of those, and ran 13 others only with their first script.

| Part | New bugs | Remainders | What held |
|---|---|---|---|
| The core | L92, D97 | L80, W119 to W121, W124, W127 | 2,394 recorded reads under 47 faults, with corruption and racks. 2,940 answers beside ingests, withdrawals and annotations. 42 repeated recoveries. One final check of two racks was invalid |
| Clients | W205 to W207 | L89, W107, W121, W139, W173, D78 | 48 random stores in all interfaces but C++; 8 real data sets; 3,780 results beside withdrawals, ingests and 3 killed machines |
| Operators' tools | L91, W208, S89, S90, H155, D98 | L88, W121, H143 | 15 of 16 model-checked runs; the other lost its quorum on overloaded cores. 16 forced recoveries, 91 relay queries, and backups on 7 racks |

etcd 3.5, the packages and backups of gigabytes are still untried.

## Testers of the later fixes

| Fixes | Regressions | Remainders | Only read |
|---|---|---|---|
| Catalog, backup, withdrawal and placement | L95, L96, H158, H159 | S84 | W167, L92 to L94, S88, S92, W208, H126, H133, H149, H153 to H156 |
| Ingest, contigs and outputs | H157, W189 | W120, W139, W150, W151 | W119, W124, W157, W187, W191 |
| Cells, scores and Python | W213 | W155, W205, W207, H118 | D87 |

## Testers of 56fe9761

| Part | New bugs | Remainders | What held | Only read |
|---|---|---|---|---|
| The core | H163, D104, D105 | L92, H128, H154 | 2,164 recorded reads under 25 faults on 7 racks; 3,184 queries beside disk and link faults; 2,053 reads of the promise check | L96, H131, H144, H149, H155, H159, H160, S92 |
| Clients | W214, W215, W217, W218, H164, D100 | W120, W209, H157, D99 | 78 query cases; 1,179 results of the C++ API beside withdrawals; 4,712 Python calls under faults; Dask's `distributed` | W211, D76 |
| Operators' tools | L97, S93 | W117, S66, H143 | 52 of 53 random histories, the other being L97; a backup of 1 GB under kills; 474 lookups through relays; the examples of 0.3.0's guide | The packages |

The records were not checked against every promise: B1 to B8, DUR6, COR3, AVL4, AVL8, AVL10, AVL11, RCK4, RCK5, RCK8, BAK3, BAK8, BAK9, BAK12, RST5, RST6, CAT3, CAT6, CAT9,
WDR4 to WDR6, WDR8 and WDR10 were left out, among others. No run had 200 nodes. etcd 3.5 was not available.

## Testers of the fixes after 56fe9761

| Fixes | Regressions | Remainders and new bugs | Not run |
|---|---|---|---|
| S58, S44's manifests, S77, S84 | W221, H167, D110 | | S58 with lost tiles, forced recoveries, the C++ API or over 32,768 runs |
| Cells, lists and memory | D100 | D103, W218, M44 | W127, W207, W215, W217, W219, H157, H164, D99, D101; memory with machines down |
| Catalog, backup and placement | H166 | W220 | W167, H154, H161, H162 |

## Testers of ea4b495a

They also got the fixes that nobody had tried, and their stated limits were judged again: W187 and W220 were reopened, W120 and S58's merged rows (W222) fixed, and the files of W189, H119, H164 and D98 say why those have no remainder.

| Part | New bugs | Remainders | What held | Only read |
|---|---|---|---|---|
| The core | D113 | | 7,175 recorded answers in 6 runs, one with 208 nodes | |
| Clients | | D100, D101, D103, W127, W207, H157 | 78 query cases; 14,705 PGEN rows on chrX and chrY; 208 scores of real data; 3,307 results under faults | W215, W219, D76, D109, D110 |
| Operators' tools | S95, D114 | W167, W220, H154, H166, S93 | 9 stores of formats 1 to 4; backups of 0.3.0; 25 of 26 random sequences, the other being W167; the 39 blocks of 0.3.0's guide; the unpacked packages; 27 tests and 2 upgrades with etcd 3.5.16 | L96, L97, S92, H118, H131, H149, H155, H159 to H162 |
| Withdrawals | H168, D112, S94 | W221 | 1,020 queries of S44 and S58; 80 scans of the C++ API; 168 queries of H164 | |

The README and the other operations pages of 0.3.0's manual were not run, nor were the packages installed under systemd.

`make check-promises` with seed 90417 reported 89 violations at ea4b495a. One was the crash H169. The other 88 were the model's: it lacked the rules of W150, W152 and W209 that matrix.md states.
A second run showed that it also required a mask's refusal in a row that `--non-reference` drops. A tester who compared the corrected model with the documents found it no less strict.

## Testers of the fixes after ea4b495a

| Fixes | Regressions | Remainders | Not run |
|---|---|---|---|
| Lists, contigs, cells and M44 | W223, D115, D100, D103, H157 | D101, D116 | Distant shifts in stored batches, with FORMAT/LEN or on chrX |
| Outages and withdrawals | W224 | T7, D113, S94 | W221's last changes; Ctrl-C during the new waits |
| Backups and operators' commands | S84 | W220 | W120; a blocked drain; any of them under machine faults |

## The check of 146df478

A tester who wrote none of the code recorded 9,791 requests at 146df478, in 6 runs under 27 faults and 11 outages, one with 208 nodes. It found no violation, and briefly retested W223, W224, W127, D113 and T7.
Its model has only biallelic SNPs, and the runs drew no corruption and no hung or read-only disk. Not covered: DUR4, RCK3, COR1, COR2, AVL7, BAK4, CAT5, CAT8, CAT10, WDR9, FRZ4, SEC1, SEC2, SEC7, most of OPS,
the upgrades, Python, C++, and most promises on files and cells. The promise check has corruption and richer cells:

| Run of `tests/promises` | Commit | Result |
|---|---|---|
| Seed 5, 120 s | 41c15e67 | One violation, D117 |
| Seed 90417, 13 machines | 146df478 | None, in 4,200 exact reads; every alteration was reported |
| Seed 90417, 14 machines | 146df478 | One violation, W225 |

At 72c7b564, 215 of the 219 scripts of the known bugs pass. Those of S84 and H122 show the halves that the decisions leave, and those of W116 and W118 read a row that S58 hides.
Of their controls, W116's fails likewise, and W148's gets the refusal of an undecided bound.

## Testers of e9776e7b

CI refused that commit for [T18](bugs/T18-descriptor-closed-during-listing.md). The testers also got the fixes that had followed the check of 146df478.

| Part | New bugs | Remainders | What held | Not run |
|---|---|---|---|---|
| The core | L98 | L96, L97 | 10,131 recorded answers and 111 scenario checks under about 78 faults, in 10 runs, one with 208 nodes. 83 of 84 histories of reused names; the checker exempts a documented merge rule that two of them showed | Reference blocks under faults; faults of a backup's target under load |
| Clients | | W221, W222, D115, M44 | 2,840 queries before and after an erasure; 2,365 Dask arrays; 1,344 queries of a long-lived client. 26 queries differed from those before the withdrawal: 6 were examined and right | S94's refusal; C++; PGEN |
| Operators' tools | D118, D119 | W117, W167, D107 | 299 steps of random sequences; 10 killed backups or restores of 0.3.0, continued; D117 and S84 | A mix of etcd 3.4 and 3.5 |

The core's model has triallelic records, indels, and haploid and phased calls, and its faults include corruption and hung disks. Many promises were checked by one scenario only.
Covered in part: B2 to B6, DUR7, CAT8, OPS8, RCK8 and WDR4. Not covered: CAT10, SEC1, SEC7, OPS9, OPS10, OPS13, the upgrades, Python, C++, tables, and most promises on files and cells.

| Review of | Regressions | Remainders |
|---|---|---|
| Contigs, filters and first starts | W117, W221 | W117, W221 |
| Recoveries and restores | W228, W229, L96, W220 | L96, W167 |
| The corrections of the first, with W222, D115 and M44 | None | None |
| The corrections of the second | W228, D119, W167 | |

**No tester has run** the last change for W228 (808380e3), which one only read; its author ran that tester's script. The records precede all of these fixes.
W226 was found by its fixer. The tests of clock steps and the unit test of W229 were not seen to fail, although the scripts that they follow did.

### Races in tests

A model searched the tests for T18's mistake and others, and changed these by reading; none had failed. A second model compared the changes, and found none less strict.

| Race | Change |
|---|---|
| `Path.rglob` raises if a directory vanishes, as etcd's do after a start, a recovery or a drain | Six listings name their directories, or skip a deleted one |
| A record's `.tmp` file is renamed between a listing and its reading | `list_event_records` omits it, and two searches stop the cluster first |
| Two deployments draw the same address prefix | The prefix is reserved |

At e9776e7b, the Python tests passed once whole and 1,665 of them again, at load averages of up to about 500. They also passed whole at 769c36ca.

## Changed tests

Testers compared most changed tests with their predecessors. `test_record_quorum.py` and `test_rack_records.py` are stricter. These cover less than before:

- `test_stored_formats.py` accepts a row with or without AF where the row leaves samples out.
- `test_withdrawn_mask_fields.py` bounds AC in place of AF in one query, whose AF is now undecided.
- `test_split_cohort.py` expects a lower AN and no AF at a SNP inside a multiallelic deletion that a batch has without the SNP (W187), so the promise is narrower there.
- `test_joint_call_agreement.py` expects 27 cells without reads to be missing (W150). The tester had found that exemption uncounted.
- `test_pgen.py` and `test_sparse_genotypes.py` always allow ploidy conflicts (W202), so they cannot see a false refusal.
- `test_batch_scan.py` no longer expects the stored counts of one batch (W189), and `test_derived_calls.py` has moved two cases for W152.
- Three tests of shards have other contig lengths or positions, so that a boundary still falls among their records (S80).

- Three tests use `--unlisted missing` so that S58 hides none of their rows. Only one history-checked scenario gives the withdrawn sample private alleles.
- The promise check expects no refusal of a mask from `calls` or `--non-reference` for a record that only shows non-carriers.
- `test_joint_call_agreement.py` expects one more missing cell of Hail's file (W152).
- H144's second test had failed as expected with a limit of 35 s. Its replacement has a proxy with true round trips of 3.7 s and `--unlisted missing`, and allows 120 s. Through the former proxy the scan takes 175 s.
- About 25 tests resume maintenance after a recovery (D107), and two stay paused. `test_defragmentation_waits_for_free_space` no longer has etcd's file grow on a nearly full disk.
- `test_cold_starts.py` has only the product's own timeout of about 90 s, in place of retries with deadlines of 60 to 85 s.
- `test_batch_is_all_or_nothing_and_equals_one_ingest` awaits the second layout before the commit, in place of repeating its scan.
- Tests of exact statistics, and `assert_both_layouts_return`, set `FIDELIS_DISABLE_FAILOVER` in place of repeating a query. They no longer run the default choice of sources.

A tester found `choose_approved_victims` in `tests/promises/faults.py` less strict, which T10's fix corrects. The changes to `corruption.py`, `fault_shim.cc`, `test_crash_points.py` and H160's test are as strict as before or stricter.
Other testers have since read the changes for T10 to T12 and T17, and those after ea4b495a. What they found weaker is listed above.

## Decisions

- **Wire version 5 and directory format 5.** All new fields are optional, but a server of 0.3.0 would ignore a query's snapshot and the new columns of a count,
  and answer as wrongly as before. The directory has the same files, and 8087d17c cannot read a manifest that an erasure has replaced (S44).
- **Backup format 2** (fa9bb39e), so that 0.3.0 refuses chunks that it cannot read (D114). Format 1 still restores.
- **S58 hides the private rows of an undeclared batch too,** since only a fixed site list is exempt. The first scripts of W116 and W118 withdraw the only carrier from such a batch and then read its row,
  so they cannot pass. With `--unlisted missing` added to their ingest, both do.
- **W110 applies to stored batches.** One whose `--callable` file named a contig that it never delivered becomes reference there. The alternative keeps W110 for every stored batch.
- **`-r` and `-R` refuse another spelling of a contig,** with a suggestion. Mapping it would add a lookup to every region query.
- **`score -r` gives a deletion across a boundary to one region,** so that regions add up.
- **An allele that one batch lists twice keeps two rows** (W146). Neither has a partial AF, but their calls are not joined.
- **A first start consumes a token** (W117), so a directory of 0.3.0 that has never run needs one forced recovery.

## Costs

Milliseconds of three alternating runs on an idle machine with 32 cores: 24 local machines on a tmpfs, and 3 batches of `fidelis-generate --realistic --samples 4000 --sites 100000`,
ingested with `--unlisted reference`. A query's figure is the mean of 5 commands. The store is small, so start-up is much of each query.

| Step | 59e34c3b | 67e68afe | 59e34c3b, again | bc3f095b |
|---|---|---|---|---|
| The three ingests | 5,356, 3,511, 3,687 | 3,685, 3,639, 3,841 | 3,959, 3,893, 3,670 | 3,979, 3,666, 3,812 |
| `wait` | 1,400, 1,104, 1,351 | 1,237, 1,280, 1,587 | 1,307, 1,258, 1,321 | 1,558, 1,156, 1,427 |
| `view -Ou` of 200 kb | 108, 97, 96 | 87, 88, 113 | 104, 119, 102 | 110, 111, 110 |
| `view -Ou` of one sample | 53, 44, 51 | 47, 48, 50 | 57, 64, 54 | 54, 50, 59 |
| `count` | 88, 76, 93 | 89, 85, 96 | 100, 98, 86 | 96, 105, 93 |
| `score` of every fifth allele | 161, 128, 156 | 150, 158, 169 | 162, 175, 153 | 160, 181, 168 |
| A withdrawal and its erasure | 2,406, 2,150, 2,434 | 2,517, 2,593, 2,746 | 2,561, 2,570, 2,511 | 2,875, 2,837, 2,640 |

Only the erasure's ranges do not overlap: its median is 8% higher at 67e68afe, and 11% at bc3f095b. Not timed: backups, variant lists with IDs, `score` with regions, degraded reads, and
queries of an upgraded store before its record kinds are measured.

A third comparison, with a rewritten script for the same store. The last three rows query other samples during a paused erasure:

| Step | 59e34c3b | 7169a680 |
|---|---|---|
| The three ingests | 4,985, 3,517, 3,697 | 3,426, 3,577, 3,551 |
| `wait` | 1,047, 1,255, 991 | 1,119, 1,328, 1,465 |
| `view -Ou` of 200 kb | 96, 92, 88 | 85, 88, 95 |
| `view -Ou` of one sample | 48, 47, 49 | 47, 49, 48 |
| `count` | 78, 77, 80 | 84, 86, 83 |
| `score` of every fifth allele | 134, 147, 138 | 154, 156, 150 |
| A withdrawal and its erasure | 2,170, 2,202, 2,170 | 2,481, 2,574, 2,522 |
| Pending: 200 kb | 93, 78, 86 | 127, 139, 125 |
| Pending: one sample | 68, 71, 71 | 148, 127, 128 |
| Pending: `count` | 109, 104, 109 | 142, 141, 143 |

By the medians, `count` is now 8% slower, `score` 12% and an erasure 16%. Until an erasure, the three queries take 1.5, 1.8 and 1.3 times as long. S58's search for private records is the likely cause,
which was not isolated. For one sample that search grows with the batch.

A fourth comparison, with another region and other weights than before:

| Step | 59e34c3b | 01228411 |
|---|---|---|
| The three ingests | 4,637, 3,332, 3,741 | 3,627, 3,621, 3,742 |
| `wait` | 1,137, 1,220, 1,178 | 1,202, 1,281, 1,243 |
| `view -Ou` of 200 kb | 70, 70, 76 | 80, 83, 87 |
| `view -Ou` of one sample | 48, 47, 52 | 54, 51, 55 |
| `count` | 75, 74, 89 | 84, 92, 92 |
| `score` of every fifth allele | 135, 135, 146 | 176, 174, 187 |
| A withdrawal and its erasure | 2,133, 2,149, 2,179 | 2,563, 2,585, 2,573 |
| Pending: 200 kb | 67, 70, 72 | 89, 101, 94 |
| Pending: one sample | 75, 70, 80 | 126, 136, 135 |
| Pending: `count` | 99, 98, 112 | 151, 155, 162 |

By the medians a gene is 19% slower, a genome 13%, `count` 23%, `score` 30% and an erasure 20%; the ranges of the genome and of `count` overlap. Until an erasure the three queries take
1.3, 1.8 and 1.6 times as long. The causes were not isolated, and the larger benchmarks of docs/performance.md were not repeated.

The last comparison, again with another region and other weights:

| Step | 59e34c3b | 6a6aca99 |
|---|---|---|
| The three ingests | 5,588, 4,238, 4,047 | 4,046, 4,191, 3,839 |
| `wait` | 1,381, 1,537, 1,421 | 1,325, 1,223, 1,367 |
| `view -Ou` of 200 kb | 92, 91, 84 | 84, 91, 83 |
| `view -Ou` of one sample | 56, 54, 55 | 63, 68, 50 |
| `count` | 93, 92, 94 | 109, 108, 103 |
| `count --memory-limit 2G` | 90, 96, 94 | 116, 122, 110 |
| `score` of the SNPs among every fifth allele | 155, 145, 154 | 192, 184, 172 |
| A withdrawal and its erasure | 2,548, 2,562, 2,368 | 2,958, 2,644, 2,755 |

By the medians `count` is 16% slower, or 23% with a limit, `score` 19% and an erasure 8%. The ranges of the ingests, the gene and the genome overlap.
In one run on a loaded machine, M44's last fix cost a `count` of 960,000 records with a limit 38% more CPU time.

- **Undefined AF.** In real joint calls split into batches, 420 of 6,109 alleles of 1000 Genomes lose their AF, 1 of 849 of Hail's, 7 of 115 of cyvcf2's and 0 of 17 of Glow's. None had
  lacked it. [Another split](leads-cells.md) gives 303, 1, 10 and 1, and has figures with `--callable`. One undecided row fails a query with a bound of AF, which is likely for whole genomes of large cohorts, and no option skips such rows.
- **AF at 32a8c61b,** with each real joint call in 5 batches. 59e34c3b gives every allele an AF, and a wrong one to about as many as now have none: up to 1.12 times too high, and 278 times with callable gaps.

  | Cohort | Alleles | No AF | With 90% callable | With gaps per batch | A defined AF that differs from the joint call's |
  |---|---|---|---|---|---|
  | 1000 Genomes | 6,109 | 303 | 896 | 2,783 | 0 |
  | Hail | 849 | 2 | 44 | 433 | 15, by up to 1.067 times; the one examined lacks calls without reads (W150) |
  | cyvcf2 | 115 | 10 | 14 | 61 | 0 |
  | Glow | 17 | 1 | 3 | 10 | 0 |

- **Distant shifts** (W152, D115) made `count` of two sparse batches with many complex alleles 3 to 6 times as slow, on an overloaded machine.
- **Not timed:** a region's search of all earlier records in a batch with FORMAT/LEN until an erasure (S44), the context of 200 bases before each indel (W152),
  and limits below 512M (M37 to M42).
- **Availability.** A large query can wait for a series of withdrawals (H170), and any query's first row waits for the search of private records (H167). A query waits 5 minutes for silent coordinators (T7).
  A recovery keeps a pause, so `wait` then blocks (D107). A distant reader can delay a stripe's next erasure by 60 s (H144). A too wide ingest waits for its second layout (L92). An erasure waits, and a drain fails, while no target keeps the promised margins. A first start needs all but 3 standbys, and two rare ones a forced recovery (W117).

## Leads

The tried ones are recorded by area: [placement](leads-margins.md), [the catalog](leads-recovery.md), [backups](leads-backup.md), [security](leads-security.md), [outages](leads-outages.md),
[memory](leads-memory.md), [cells](leads-cells.md) and [outputs](leads-recipes.md). The testers left these untried:

- L98 through full or read-only disks. L97 with forked histories. A restripe in a forked history. Writes during a slow cold start still fail after 30 s.
- A plain recovery when all copies of the last record are damaged before its watermark. A forced one then dropped a withdrawal without a warning, until the records were readable again.
- H166 through a move of voters between racks. A node that cannot connect to others stays a transfer target. S29.
- A restore without a backup after the replacement's withdrawal (W220). Two ingests of one second that are restored from different backups (L96). A pause or `accept-damage` of 0.3.0 through an upgrade and a recovery.
- With 4,000 adjacent `T>TT` records, the search for distant shifts took over 20 s. After a key is renamed, an open dataset fails with an unclear message.
- GRCh37's accession of X matches on `XY` in a GRCh38 store without `X`. An ingest accepts, in either order, a mislabelled batch with records on 23 and X whose 23 is shorter than 130 Mb (D116).
- Redeploying a site of 0.3.0, which has no first-start tokens. A cluster that mixes etcd 3.4 and 3.5.
- Seen once each: VEP's row of an untrimmed biallelic indel is in no batch, and a duplicate part that is fenced reports that its batch was aborted.
- A single placeholder length on `24`; assumed calls on a bird's W. A first withdrawal whose count of an earlier, undeclared batch fails only warns, and its private rows stay (S94).
- `test_defragmentation_waits_for_free_space` failed once at a load of 300, because etcd members exited. Under stalls, one member's database grew by 1.5 MiB after the test had left it 3 MiB: a write beside a large value copies
  that page. That is the probable cause; no exit was reproduced. The test now gives each database free pages first, and still fails on 0.3.0.
