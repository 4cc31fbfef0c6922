# L72: the guide's recipe for S58 destroys other samples' calls

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The recipe replaced a batch by its export through `bcftools view -a -c1`. That dropped the monomorphic sites, no-calls and
  reference blocks of all samples: 4,810 of 7,255 records of a real imputed batch.
- **Cause.** The filter cannot tell a record whose carriers were withdrawn from one that never had any.
- **Fix.** The recipe is deleted, and the guide warns of such a replacement.
- **Cost.** None.
- **Rejected.** A recipe that removes only those records needs the withdrawn calls, which no query returns after the withdrawal.

Tests:

- `tests/cluster/test_withdrawal_lists.py::test_guide_replaces_no_batch_by_its_carriers`
