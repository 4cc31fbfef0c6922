# D50: `count` refuses a limit that would hold

Status: fixed.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** `count` of 300,000 samples with only GT took 36 MiB, and refused less than 115M. 727122b accepted any limit.
- **Cause.** M14's estimate per sample was fitted to memory that follows tiles times sites. Each of up to 8 groups of rows had a task for
  every tile in flight, kept all their results until the last had arrived, and copied the indexes of all samples. So 1,500 tiles of 8 samples took
  97 MiB at 64M, and were not refused.
- **Fix.** `NodeCounter` adds up the results whenever its tasks reach 1/64 of the limit, and copies one tile's indexes at a time. The
  estimate falls from 290 to 60 bytes per sample. Peaks in MiB, one run each:

  | Samples | Sites | Before (limit) | After (limit) | With 3 of 9 machines down |
  |---|---|---|---|---|
  | 300,000, GT | 2,595 | 41 (115M) | 34 (64M) | 32 |
  | 300,000, 5 fields | 2,603 | 56 (115M) | 36 (64M) | 34 |
  | 500,000, GT | 15,420 | 110 (170M) | 54 (64M) | 56 |
  | 1,300,000 in 4 batches, `--unlisted reference` | | | | 89 (110M; it needs 100M) |

- **Tried.** Charging per tile changed nothing: a piped ingest has tiles of 256 samples even with only GT.
- **Tests.** `test_sufficient_limit_is_accepted`, and `test_count_of_many_tiles` in `tests/python/test_memory_limit.py`.
- **Cost.** More round trips at low limits: the 500,000 samples take 1.3 to 2.1 s at 64M, and 0.6 to 0.8 s at the default limit.

**Regression tests.**

- `tests/cluster/test_count_memory.py::test_sufficient_limit_is_accepted`
