# W5: A query of other samples loses an INFO key midway

**Found by** the model that tested the part history.

**How it showed.** `view -s A --info CSQ` exited with 0 and no message, and its rows after the erasure of that key lacked it.

**Cause.** `StripeDirectory` accepted the erased stripe, because it checked only the selected samples. The
deferred slots of a large plan had the same gap.

**Fix and cost.** Those of [W1](W1-query-returns-part-of-a-batch.md): the scan fails before it reads data of a later state.

**Test.** The `view -s a2` cases of `tests/cluster/test_running_withdrawal.py`.

**Regression tests.**

- `tests/cluster/test_queries_during_withdrawal.py::test_lost_info_key_gets_a_warning`
