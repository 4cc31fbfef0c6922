# D50: `count` refuses a limit that would hold

Status: open.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** `count` of 300,000 samples with only GT takes 36 MiB, and refuses less than 115M. 727122b accepted any limit.
- **Cause.** M14's estimate was fitted to a gene of 500,000 samples, which took 176 MiB. What makes the difference is not known.
- **Tried.** Charging per tile changed nothing: a piped ingest has tiles of 256 samples even with only GT.
- **Test.** `interfaces/count_refuses_sufficient_limit.py`, which is expected to fail.
