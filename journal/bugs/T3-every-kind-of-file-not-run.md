# T3: no run of `test_every_kind_of_file` was recorded

- **Found by** a model that read the history.
- **Cause.** The test runs only with `FIDELIS_FAULT_ROUND_COUNT` above 4, which CI does not set.
- **Result.** All 6 cases passed in one run of 05a290a with seed 1, in 34 minutes, at a load average of 80 to 250 on 32 cores. CI still skips them, for their time.

```sh
FIDELIS_FAULT_ROUND_COUNT=5 build/venv/bin/pytest tests/fault/test_random_faults.py -k test_every_kind_of_file
```

| Seconds | Uncompacted | Compacted |
|---|---|---|
| `damage_files` | 311 | 430 |
| `roll_back_files` | 125 | 320 |
| `swap_in_foreign_files` | 407 | 444 |
