# W4: A running query returns half-erased cells

**Found by** the model that tested the part history.

**How it showed.** With `--position-fields`, a withdrawn sample had cells such as `./.:57:11`.

**Cause.** The fields of a cell came from two chunks, one read before the withdrawal and one after it.

**Fix and cost.** Those of [W1](W1-query-returns-part-of-a-batch.md): the scan fails before it reads data of a later state.

**Test.** The regression test, which runs 8 queries with different memory limits.

**Regression tests.**

- `tests/cluster/test_queries_during_withdrawal.py::test_view_returns_no_partial_cells`
