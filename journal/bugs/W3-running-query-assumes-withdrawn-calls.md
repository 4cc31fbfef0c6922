# W3: A running query keeps the assumed calls of withdrawn samples

**Found by** the model that tested the part history.

**How it showed.** With `--unlisted reference`, their stored cells became missing, and their assumed `0/0` stayed.

**Cause.** The client derives those cells from the plan's samples, and did not learn which were withdrawn.

**Fix and cost.** Those of [W1](W1-query-returns-part-of-a-batch.md): the scan fails before it reads data of a later state.

**Test.** `test_withdrawal_ends_the_assumed_calls_of_a_batch_without_further_sites`.

**Regression tests.**

- `tests/cluster/test_queries_during_withdrawal.py::test_withdrawn_sample_is_not_assumed_reference`
