# M25: Regions that merge, or lie in other shards, exceed the memory limit

Status: fixed.

- **Found by** the model that tested the part `connectors`.
- **Symptom.** `count -R` of 4.5 million intervals at 96M took 161 MiB if they were adjacent, and 422 to 441 with `--shard 10/20`.
- **Cause.** M22's estimate counted the ranges that remain after merging and sharding, but the process first holds all of the file's.
- **Fix.** The request has `listed_region_count`, which the estimate charges at 36 bytes each, or 100 with a shard.
- **Test.** `test_merged_regions_fit_limit`.
- **Cost.** Such limits are refused. The refusal comes after the file has been read.

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_merged_regions_fit_limit`
