# S25: A series of withdrawals postponed every erasure

**Found by** a model that tested the administration.

**How it showed.** With one withdrawal every 4 s, a withdrawn batch's chunks were still there after 40 s.

**Cause.** Each withdrawal restarted the one erasure delay.

**Fix.** The delay starts only when no erasure or deletion is pending.

**Test.** `withdrawal_series_postpones_erasure.py`.

**Cost.** A series that lasts longer than the delay rewrites a stripe more than once.
