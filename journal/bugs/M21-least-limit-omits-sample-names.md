# M21: The least limit omits the length of sample names

Status: fixed.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** `view` of 300,000 names of 64 characters took 172 MiB at the 87M that it named.
- **Cause.** The estimate had a constant size per name.
- **Fix.** It adds each name's bytes past the eighth: 173 MiB at 204M.
- **Test.** `interfaces/least_limit_omits_sample_names.py`.
