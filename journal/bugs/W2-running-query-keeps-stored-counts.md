# W2: A running query keeps the stored AC, AN and hidden INFO keys

**Found by** the models that tested the parts history, access and clients.

**How it showed.** After a withdrawal, the rows of a running `view` lacked the sample's cell but had the stored AC and
`AC_Het`, so a subtraction gave its genotypes.

**Cause.** The plan fixed which INFO values are copied, while renewed grants hid the cells.

**Fix and cost.** Those of [W1](W1-query-returns-part-of-a-batch.md): the scan fails before it reads data of a later state.

**Test.** The `view` and `view -G` cases of `tests/cluster/test_running_withdrawal.py`.

**Regression tests.**

- `tests/cluster/test_queries_during_withdrawal.py::test_view_hides_withdrawn_calls`
- `tests/cluster/test_queries_during_withdrawal.py::test_view_recomputes_stored_counts`
- `tests/python/test_dataset_privacy.py::test_running_scan_recomputes_allele_counts`
