# D117: a restripe reported "too few usable chunks" after a withdrawal

Status: fixed.

- **Found by** `make check-promises` with seed 5, in which a withdrawal and a restripe of one batch began in the same 10 ms.
- **Symptom.** The restripe exited with 1, as promised, but its message read like a loss of chunks. None was lost.
- **Cause.** The withdrawal came after the plan, which checks for a pending erasure, and before the start, from which on it cancels the restripe. The nodes then refused the pages.
- **Fix.** A failed read checks the stripe's new record as the plan does.
- **Cost.** None.

**Regression test.** `tests/cluster/test_restripe.py::test_withdrawal_before_the_start_of_a_restripe_is_named`
