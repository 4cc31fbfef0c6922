# Lead: shards concatenate in another order after a withdrawal

Confirmed on real processes, and fixed as [W50](W50-shard-order-after-batch-withdrawal.md).
