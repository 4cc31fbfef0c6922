# W116: after a lost withdrawal, the next one was never erased

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** `count` included the next withdrawn sample, whose cells stayed in the chunks while `status` reported them as erased.
- **Cause.** A stripe's erasure counts index its batch's lists. The recovery took them from the trailers although the lists had lost an
  entry.
- **Fix.** A recovery resets both counts of a batch that precedes a lost event or whose trailers count more than its record. Its event names
  those batches, so later recoveries do the same. `recover-catalog` also corrects a catalog that an earlier release has recovered in that
  state.
- **Rejected.** Only comparing the counts: after one more withdrawal they are equal again. A digest of the erased withdrawals in each
  stripe: stored trailers have none.
- **Cost.** Such a batch is erased again after each recovery. The event has a new field.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_withdrawal_after_a_lost_one_is_erased`
