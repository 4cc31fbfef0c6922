# M33: `view -Oz` exceeds a low limit that it accepts

Status: open.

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
- **No fix was built,** for lack of time to fit and review a new estimate.
- **Test.** `test_compressed_view_fits_low_limit`, which is expected to fail. The peak depends on timing.

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_compressed_view_fits_low_limit`
