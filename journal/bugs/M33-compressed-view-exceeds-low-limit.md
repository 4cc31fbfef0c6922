# M33: `view -Oz` exceeds a low limit that it accepts

Status: fixed.

- **Found by** a model that reviewed the correction of [M24](M24-many-batches-exceed-limit.md). The bug is older.
- **Symptom.** Peaks in MiB for 3 batches with 5 fields:

  | Samples per batch | Machines down | Limit | Peak |
  |---|---|---|---|
  | 10,000 | 0 | 64 | 87 |
  | 10,000 | 3 | 64 | 99 to 101 |
  | 12,500 | 3 | 92, as named | 115 to 123 |
  | 10,000 | 3 | 128 | 137 to 147 |

  With `-Ou`, limits of 64M to 70M were exceeded by up to a third.
- **Cause** (from reading). The estimate has no term for compressed output, and its exemption for 64M omits the allowance for failed machines.
- **Fix.** The least limit includes the 8 buffers that the compressor holds at any limit, each of a segment and a record. Before the fix,
  `-Oz` took 85 to 91 MiB at limits of 64M and 80M and 108 MiB at 96M, and `-Ou` 64 to 76 MiB, with 3 machines down.
- **Second fix.** The test later failed once. With maintenance paused, its least limit of 94M gave peaks of 1.21 to 1.30 times that, and
  1.12 to 1.33 before [the second pass](../dense-outputs.md) and other changes of that time. 104M gave 1.19 to 1.27, 112M 1.10 to 1.21, and
  120M 1.10 to 1.19. So the estimate now has 40 records instead of 8, which makes that limit 117M. The 40 is fitted, not derived.
- **Remainder.** The exemption for 64M omitted the allowance for failed machines until [M42](M42-degraded-view-exceeds-memory-limit.md).
- **Test.** `test_compressed_view_fits_low_limit`. The peak depends on timing.

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_compressed_view_fits_low_limit`
