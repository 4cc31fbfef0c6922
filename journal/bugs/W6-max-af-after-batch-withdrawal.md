# W6: `--max-af` is wrong or fails with a false cause after `withdraw --batch`

**Found by** the model that tested the part history.

**How it showed.** A running `count --max-af` judged rows by the remaining samples, and `view --max-af` advised `--split-alleles`.

**Cause.** The scan truncated the withdrawn batch, and reported its absent cells as calls in another row.

**Fix and cost.** Those of [W1](W1-query-returns-part-of-a-batch.md): the scan fails before it reads data of a later state.

**Test.** The `--max-af` cases of `tests/cluster/test_running_withdrawal.py`.

**Regression tests.**

- `tests/cluster/test_queries_during_withdrawal.py::test_max_af_survives_batch_withdrawal`
