# S25: A series of withdrawals postponed every erasure

**Found by** a model that tested the administration.

**How it showed.** With one withdrawal every 4 s, a withdrawn batch's chunks were still there after 40 s.

**Cause.** Each withdrawal restarted the one erasure delay.

**Fix.** The delay starts only when no erasure or deletion is pending.

**Test.** `test_series_does_not_postpone_erasure`.

**Cost.** A series that lasts longer than the delay rewrites a stripe more than once.

**Regression tests.**

- `tests/cluster/test_withdrawal_load.py::test_series_does_not_postpone_erasure`

Since [L57](L57-reader-cancels-erasure-delay.md), each withdrawal has its own delay.
