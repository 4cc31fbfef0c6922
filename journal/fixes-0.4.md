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

**No tester has tried** the fixes that followed these finds, nor S44's masked spans, M43, D108, D109, and the remainders of H118 and D76. The fix of H165 failed an existing test and was undone.

**Fixed within limits that have no test:** W187 (`-r` and `--variants` can give `0/0` and `./.` for one cell),
W189 (no AF for a record without GT),
H164 (a selected sample without any readable call), and S58 (the limits in its file). With `--merge-alleles`, S58 changed the AN of 3 of 159 alleles in a tester's run, where a private record left the row.

## Changed tests

Testers compared most changed tests with their predecessors. `test_record_quorum.py` and `test_rack_records.py` are stricter. These cover less than before:

- `test_stored_formats.py` accepts a row with or without AF where the row leaves samples out.
- `test_withdrawn_mask_fields.py` bounds AC in place of AF in one query, whose AF is now undecided.
- `test_split_cohort.py` expects a lower AN and no AF at a SNP inside a multiallelic deletion that a batch has without the SNP (W187), so the promise is narrower there.
- `test_joint_call_agreement.py` expects 27 cells without reads to be missing (W150). The tester had found that exemption uncounted.
- `test_pgen.py` and `test_sparse_genotypes.py` always allow ploidy conflicts (W202), so they cannot see a false refusal.
- `test_batch_scan.py` no longer expects the stored counts of one batch (W189), and `test_derived_calls.py` has moved two cases for W152.
- Three tests of shards have other contig lengths or positions, so that a boundary still falls among their records (S80).

- Four tests use `--unlisted missing` so that S58 hides none of their rows, and the history-checked scenarios give the withdrawn sample no private allele. So no fault scenario checks S58.
- The promise check permits H167's conflict, and expects no refusal of a mask from `calls` for a record that only shows non-carriers.
- `test_batch_is_all_or_nothing_and_equals_one_ingest` awaits the second layout before the commit, in place of repeating its scan.
- Tests of exact statistics, and `assert_both_layouts_return`, set `FIDELIS_DISABLE_FAILOVER` in place of repeating a query. They no longer run the default choice of sources.

A tester found `choose_approved_victims` in `tests/promises/faults.py` less strict, which T10's fix corrects. The changes to `corruption.py`, `fault_shim.cc`, `test_crash_points.py` and H160's test are as strict as before or stricter.
Nobody but their authors has compared most of T11's changes to `tests/cluster` and `tests/python`, or the wait that `test_sparse_chunk_is_built_from_a_full_disk` gained. That test had compared another chunk
before the loss was noticed.

## Decisions

- **Wire version 5 and directory format 5.** All new fields are optional, but a server of 0.3.0 would ignore a query's snapshot and the new columns of a count,
  and answer as wrongly as before. The directory has the same files, and 8087d17c cannot read a manifest that an erasure has replaced (S44). No stored cluster of format 5 is among the fixtures yet.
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

- **Undefined AF.** In real joint calls split into batches, 420 of 6,109 alleles of 1000 Genomes lose their AF, 1 of 849 of Hail's, 7 of 115 of cyvcf2's and 0 of 17 of Glow's. None had
  lacked it. [Another split](leads-cells.md) gives 303, 1, 10 and 1, and has figures with `--callable`. One undecided row fails a query with a bound of AF, which is likely for whole genomes of large cohorts, and no option skips such rows.
- **Not timed:** a region's search of all earlier records in a batch with FORMAT/LEN until an erasure (S44), the context of 200 bases before each indel (W152),
  and limits below 512M (M37 to M42). The alleles without AF were not counted again after W127, W209 and W216.
- **Availability.** A second withdrawal can fail a running query (H167). A too wide ingest waits for its second layout (L92). An erasure waits, and a drain fails, while no target keeps the promised margins. A first start needs all but 3 standbys.

## Leads

The tried ones are recorded by area: [placement](leads-margins.md), [the catalog](leads-recovery.md), [backups](leads-backup.md), [security](leads-security.md), [outages](leads-outages.md),
[memory](leads-memory.md), [cells](leads-cells.md) and [outputs](leads-recipes.md). The testers left these untried:

- S78 may leave a lower margin after machines return. `check-stop` beside a restripe without stripes. Writes during a slow cold start still fail after 30 s.
- W117 with 4 reinstalled voters and 3 that are off. H166 through a move of voters between racks.
- A lost tile beside a pending erasure may fail `--variants` queries of other batches (S58). H164 with stores of 0.2.0 and 0.3.0.
- PGEN shards on chrX and chrY.
- `test_defragmentation_waits_for_free_space` failed once at a load of 300, because etcd members exited. Under stalls, one member's database grew by 1.5 MiB after the test had left it 3 MiB: a write beside a large value copies
  that page. That is the probable cause; no exit was reproduced. The test now gives each database free pages first, and still fails on 0.3.0.
