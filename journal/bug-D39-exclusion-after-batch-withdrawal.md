# D39: `-s ^X` fails once the batch of the withdrawn X is withdrawn

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** The query failed with "unknown sample".
- **Cause.** The check searched the manifests of committed batches.
- **Fix.** It uses the hashes of withdrawn names, which outlive their batch.
- **Tests.** `redaction/exclusion_fails_after_batch_withdrawal.py`, seen to fail without the fix.
- **Not changed.** The catalog keeps nothing of a withdrawn batch's other names. They are refused like a misspelled name,
  which must not pass in an exclusion, unless `--force-samples` is given.
