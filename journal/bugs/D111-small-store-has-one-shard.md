# D111: all rows of a small store fell into its first shard

Status: fixed.

- **Found by** a model that ran the script of [W173](W173-shard-digest-ignores-options.md), which could no longer reach its check. The fix of [S80](S80-freeze-reveals-position-of-withdrawn-batch.md) caused it.
- **Symptom.** With 99 sites in 10 kb, `--shard 2/2` had no row. 0.3.0 gave each shard half of them. The shards still added up to the whole.
- **Cause.** The rounding unit came from the records in a window of 65,536 bases, as if they filled it. The documented rule allows any unit that averages 64 records.
- **Fix.** A span also gets the smallest unit of which those that it touches average 64 of its records. A span of fewer records is rounded as before.
- **Cost.** The boundaries of a freeze of 0.3.0 or earlier can differ from those that ea4b495a gave it. Those of later freezes are stored.

**Regression test.** `Shards.BoundsOfAShortSpanResolveUnitsOf64Records`
