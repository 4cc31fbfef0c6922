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

**No tester has tried** the fixes that followed these finds, nor those of L66, L77 to L79, W117, W119 to W127, W162 to W165, W169 to W186, W188, W194, S64, S70 to S72,
S78, S79, S83, S85, H114, H120, H121, H123 to H125, H127, H134 to H136, H141 to H143, H146, H148, H150, H152, D73, D78, D79, D88, D89, D91 and D93.

## Changed tests

A tester compared most changed tests with their predecessors. These cover less than before:

- `test_pgen.py` and `test_frequency_probe.py` have no stored rows of several batches with different ALT lists, which are now refused.
- `test_stored_formats.py` accepts a row with or without AF where the row leaves samples out.
- `test_withdrawn_mask_fields.py` bounds AC in place of AF in one query, whose AF is now undecided.
- `test_rack_losses.py` does not check the rack tolerance of H136's wider batch.
- `tests/promises` has lost two exemptions, but shares the formula of W159 with the product, and so cannot find it.

No tester has compared the later changes to `test_record_quorum.py`, `test_drain.py` and the test of S66.

## Decisions

- **Wire version 5 and directory format 5.** All new fields are optional, but a server of 0.3.0 would ignore a query's snapshot and the new columns of a count,
  and answer as wrongly as before. The directory has the same files. No stored cluster of format 5 is among the fixtures yet.
- **W110 applies to stored batches.** One whose `--callable` file named a contig that it never delivered becomes reference there. The alternative keeps W110 for every stored batch.
- **`-r` and `-R` refuse another spelling of a contig,** with a suggestion. Mapping it would add a lookup to every region query.
- **`score -r` gives a deletion across a boundary to one region,** so that regions add up.

## Costs

Milliseconds of three alternating runs on an idle machine with 32 cores: 24 local machines on a tmpfs, and 3 batches of `fidelis-generate --realistic --samples 4000 --sites 100000`,
ingested with `--unlisted reference`. A query's figure is the mean of 5 commands. The store is small, so start-up is much of each query.

| Step | 59e34c3b | 67e68afe |
|---|---|---|
| The three ingests | 5,356, 3,511, 3,687 | 3,685, 3,639, 3,841 |
| `wait` | 1,400, 1,104, 1,351 | 1,237, 1,280, 1,587 |
| `view -Ou` of 200 kb | 108, 97, 96 | 87, 88, 113 |
| `view -Ou` of one sample | 53, 44, 51 | 47, 48, 50 |
| `count` | 88, 76, 93 | 89, 85, 96 |
| `score` of every fifth allele | 161, 128, 156 | 150, 158, 169 |
| A withdrawal and its erasure | 2,406, 2,150, 2,434 | 2,517, 2,593, 2,746 |

Only the erasure's ranges do not overlap: its median is 8% higher. Backups, and variant lists with IDs, were not timed.

- **Undefined AF.** In real joint calls split into batches, 420 of 6,109 alleles of 1000 Genomes lose their AF, 1 of 849 of Hail's, 7 of 115 of cyvcf2's and 0 of 17 of Glow's. None had
  lacked it. That was not measured with `--callable`. One undecided row fails a query with a bound of AF, which is likely for whole genomes of large cohorts, and no option skips such rows.
- **Availability.** A drain or an erasure waits, without naming the cause, while no target keeps the promised margins. A first start needs all but 3 standbys.

## Untried leads

- A restore of an omitted batch forgets a later `--keep-info`. The pages of S73 may count twice when forked histories merge.
- A stopped host may lower the rack margin that a restripe requires. Voter placement compares rack labels without normalizing them.
- Seen once each: duplicate records with disjoint called samples keep a wrong AF; a tetraploid batch is diploid on a callable contig without records; a deletion with only DS removes its batch from a defined AF.
- A full catalog with a pending event may block backups. `wait` may return while a margin move is in backoff.
