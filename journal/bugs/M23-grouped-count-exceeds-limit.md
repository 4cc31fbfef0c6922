# M23: `count --groups` exceeds a limit that it accepts

Status: fixed.

- **Found by** the model that fixed D50.
- **Symptom.** `count --groups` of 500,000 samples took 334 MiB at 170M, and of 300,000 samples and 3 sites 200 MiB at 64M.
- **Cause.** It had the estimate of a plain `count`, which loads no names. The table, the request and the plan each hold all of them.
- **Fix.** `kGroupedSampleMemory`. 500,000 samples need 250M and take 228 to 251 MiB. 200,000 with names of 64 characters take 191.
- **Test.** `test_count_by_group_holds_the_least_limit_that_it_names` in `tests/python/test_memory_limit.py`.
- **Cost.** Such limits are refused.
