# D39: `-s ^X` fails once the batch of the withdrawn X is withdrawn

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** The query failed with "unknown sample".
- **Cause.** The check searched the manifests of committed batches.
- **Fix.** It uses the hashes of withdrawn names, which outlive their batch.
- **Tests.** `test_exclusion_survives_batch_withdrawal`, seen to fail without the fix.
- **Not a bug: the batch's other names.** `-s ^Y` fails with "unknown sample" once Y's batch is withdrawn whole. That is the documented
  behavior: such a withdrawal undoes a mistaken batch and frees its names (`docs/reference/withdrawal.md`), and an unknown name is an error
  unless `--force-samples` is given (`docs/reference/querying.md`). The error precedes any output. Accepting Y would hide a stale or
  misspelled exclusion, and so return a sample that the user meant to leave out. A model checked `view`, `count` and the option on real processes.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_exclusion_survives_batch_withdrawal`
