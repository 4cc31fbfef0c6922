# H7: Until the erasure, a scan hangs on a task result of over 32 MiB

**Found by** the models that tested the parts storage and access.

**How it showed.** A `view` of 5 s printed nothing for 600 s after another sample of its tile was withdrawn.

**Cause.** Such a tile is read only by tasks. They were split once, by the tile's mean size per site. A node declined a
larger result, and the client sent the same task 160 times per source. A task with over 256 MiB of pages was always declined too.

**Fix.** For such a tile, a node returns as much of the result as fits, with its true size. The client splits a Cells task by
that size, and halves one that is declined. It fetches what cannot be split, such as one frame or a Calls result, in
byte ranges, and verifies the whole result's checksum. A task with more pages than the quota runs alone.

Splitting alone cannot end the hang, since one record of a tile can exceed a response. Ranges alone would take quadratic
time, since the node computes the result again for each.

**Tests.** The two regression tests, and `GrantTest.EveryOperatorsResultIsJoinedFromByteRanges`.

**Cost.** Seconds for one record with 153 MB of text in 256 samples, on a heavily loaded host. The output was equal.

| Query | Before the withdrawal | Before the erasure |
|---|---|---|
| `view` | 3.2, 3.3, 3.6 | 10.4, 11.6, 13.6 |
| `calls` | 8.2, 7.6, 6.3 | 13.0, 12.9, 13.8 |

**Regression tests.**

- `tests/cluster/test_queries_before_erasure.py::test_wide_tile_is_readable`
- `tests/cluster/test_queries_before_erasure.py::test_dense_region_is_readable`
