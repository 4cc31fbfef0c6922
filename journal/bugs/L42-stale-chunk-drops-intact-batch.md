# L42: one stale chunk made a recovery drop an intact batch

Status: fixed.

- **Found by** a model that reviewed the fix of [W82](W82-recoveries-reissue-stripe-index.md), which caused it.
- **Symptom.** A part's writer was killed at its first chunk. A recovery without that chunk's machine issued the stripe index again, and the batch
  was committed. With that machine back, the next recovery reported the batch as lost, although all of its chunks were intact.
- **Cause.** The recovery saw two contents under one index, and nothing said which was the batch's.
- **Fix.** Each stripe of a part has its writer's ID, which repairs and erasures keep. A recovery takes only the chunks of the finished parts'
  writers. For a committed batch it reads those from the manifest, because after a merge the parts' events can be another history's.
- **Options,** rejected without being built:

  | Option | Why not |
  |---|---|
  | Take the content with more chunks | A small stripe is readable from one chunk, and the stale one can be complete |
  | A gap that grows with each recovery | Two histories still issue one index, and about 10 recoveries use up the 1,048,576 indexes |
  | Stripe digests in the events | An erasure changes them |

- **Tests.** `test_batch_is_restored_beside_stale_chunk`, `WriterIdSelectsTheContentOfAReissuedIndex`, and
  `test_merge_keeps_finished_part[same-ingest]`, which no longer accepts the loss of the kept history's part.
- **Second fix,** for chunks and manifests of format 2, which have no writer IDs. A cluster that 727122b wrote showed the same loss after the upgrade.
  1. Each slot's intervals are copies of its site group's spans, so the manifest excludes a content of other sites.
  2. A content that was written completely, and so has chunks on 4 machines, a secondary or an erasure, wins over those that are neither that nor readable.
     With at most 3 machines absent, a recovery issues only the index of an incomplete stripe again. This choice is wrong only if both
     an earlier recovery and this one lack more than 3 machines.

  Two records now also differ by their slots' kinds and group indexes, since equal cells can have another site group. `test_stale_chunk_without_writer_id_is_ignored`
  tests rule 1, and with `--same-sites --one-chunk` rule 2. `WriterIdSelectsTheContentOfAReissuedIndex` now needs a readable second content for an ambiguity.
- **Third fix.** A stale stripe with at most 3 data slots can be readable from the 3 absent machines. If it also had the batch's sites, or the part was not committed,
  the recovery still reported a loss. `catalog/part_verification.h` now looks for proof:
  1. Only the recorded stripe of a committed batch is erased, so a readable erased version is the batch's.
     If another content has more readable slots, the recovery refuses ([L53](L53-ambiguous-stripe-takes-interrupted-erasure.md)).
  2. A part's event has its `file_digests`, which cover every record's site columns and cells. The recovery decodes the part with each combination
     of the readable contents, and takes the one that reproduces them. The manifest's `part_digests` cannot serve, since they cover the input's spelling.

  `test_stale_chunk_without_writer_id_is_ignored[same-sites]` and `test_part_is_restored_beside_stale_tiles` test it.
  In `test_erased_stripe_is_preferred_to_stale_chunks[control]`, the stale content has more readable slots, is decoded first, and is rejected.
- **What remained.** A withdrawal has erased another stripe of the part, while the ambiguous one holds only tiles of other samples.
  `test_part_is_restored_beside_stale_tiles[withdraw=D]` showed it. With `--repeat`, it checks that the refusal changes no chunk file,
  and that a recovery without the stale chunks' machines restores the right calls. After `--allow-incomplete` the chunks stayed too, but a repeat changed nothing.
  Nothing that was stored decided this case:

  | Evidence | Why not |
  |---|---|
  | The digests in events and manifests | They all cover the erased cells, and none covers a single stripe |
  | Chunk counts and secondaries | A complete stale stripe that `--allow-incomplete` has missed, as in W82, beside the right one after 3 losses leaves the same chunks with the roles exchanged |
  | Generations and locations in the trailers | Every writer starts at generation 1, and an absent machine may have returned before the second placement |
  | The nodes' fences | A chunk has no epoch number, and the next claim overwrites its node's |
  | AC and AN in the site chunk | They are optional, and equal for other phases, exchanged calls or other FORMAT values |

  By reading, the recovery also refuses if histories were merged after the commit, if a site group's chunks exceed 2 GiB, after 16 combinations,
  or if the input's rlen is neither the stored span nor that of REF or END.
- **Fourth fix.** The evidence is stored while the catalog still has it ([Stripe origins](../stripe-origins.md)). Where the catalog was lost before that,
  the operator chooses with `--choose-content`, also after `--allow-incomplete` has left the batch out. `tests/cluster/test_stale_stripes.py` tests both.
- **Cost.** 9 bytes in each stripe record of a part, and 8 bytes per part in the manifest. A recovery reads a part with an ambiguous stripe in one thread:
  with 26 stripes in a store of 0.9 GB, one run took 11 s, where those of small parts took 7 s.

**Regression tests.**

- `tests/fault/test_reissued_identifiers.py::test_batch_is_restored_beside_stale_chunk`
- `tests/fault/test_stale_chunk_recoveries.py::test_part_is_restored_beside_stale_tiles`
- `tests/fault/test_stale_chunk_recoveries.py::test_stale_chunk_without_writer_id_is_ignored`
- `tests/fault/test_stale_chunk_recoveries.py::test_erased_stripe_is_preferred_to_stale_chunks`

A second model restored an omitted batch after a freeze, a reused sample name and concurrent withdrawals (`tests/cluster/test_omitted_batches.py`), and found [L61](L61-restoration-drops-finished-parts.md) and [H105](H105-restoration-stops-serving-catalog.md).
