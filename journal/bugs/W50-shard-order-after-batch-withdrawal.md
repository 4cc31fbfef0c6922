# W50: After `withdraw --batch`, the shards of a freeze concatenate out of order

**Found by** the models that tested the parts connectors and administration.

**How it showed.** Shards with equal digests gave chr10, chr2, chr10, chr2, and `bcftools index` refused the file.

**Cause.** Shards are cut in the contig order of the freeze's stored density. Their rows followed the order of the remaining
batches, which changes with the withdrawal of the batch that set it.

**Fix.** Every plan of a freeze has the density's order. Cutting in the current order would instead move the boundaries, which
a withdrawal must not do.

**Test.** The regression tests below. **Cost.** None measured.

**Regression tests.**

- `tests/cluster/test_freeze_stability.py::test_shard_order_survives_withdrawal`
- `tests/cluster/test_freeze_stability.py::test_shard_order_survives_withdrawal_of_first_batch`
