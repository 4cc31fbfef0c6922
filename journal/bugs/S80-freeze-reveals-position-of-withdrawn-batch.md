# S80: A freeze's shards told the exact position of a withdrawn batch's variant

Status: fixed.

- **Found by** a model that tested the part `access`.
- **Symptom.** A patient's batch with one record on chr7 was frozen, withdrawn and erased. A bisection with `view --shard 1/2 -r ...` found the position.
- **Cause.** The freeze's site density rounded a span's ends to 1/64 of its length, which is 1 base for a short span.
- **Fix.** The unit is at least 65,536 bases. Where the batch is dense it is less, down to 1,024, as long as a unit averages 64 of its records. A
  coordinator rounds the density of an earlier freeze in the same way before it sends it, and its counts to 4 bits.
- **Rejected.** 65,536 bases everywhere: with 30,000 sites in 45 kb, one of 16 shards was 60% off its share. Measuring the remaining batches
  after a withdrawal: the boundaries must not move.
- **Cost.** The boundaries of existing freezes move once, at the upgrade, so `##fidelis_snapshot_digest` changes too. A store of a few hundred sites
  within 65,536 bases of a longer contig has unequal shards. An earlier freeze's record, which is part of an event, keeps its exact bounds on the
  servers' disks and in backups; "What remains" lists both.
- **Changed tests.** So that their shards still have boundaries among the records, the contigs of `test_shards.py` declare their lengths, the test of W188 spreads
  its records, and that of W141 selects regions.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_freeze_keeps_no_position_of_a_withdrawn_batch`
- `Shards.StoredBoundsAreCoarsened`
