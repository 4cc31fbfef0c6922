# L79: a second recovery ignored a restriped batch's former stripes

Status: fixed.

- **Found by** a model that tested the write path.
- **Symptom.** The new stripes were destroyed, and the former ones returned after a forced recovery. The batch "cannot be restored", and
  `status` listed its only chunks for deletion.
- **Cause.** The dry run checked only the latest range of stripes, while the recovery itself chooses among all.
- **Fix.** The dry run calls `select_readable_commit`, for omitted batches and for those with an unreadable stripe.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_former_stripes_of_a_restriped_batch_return`
