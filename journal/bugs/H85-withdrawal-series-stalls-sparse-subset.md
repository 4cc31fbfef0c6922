# H85: A series of withdrawals stalls a subset that lacks a FORMAT value

Status: fixed.

- **Found by** a model that tested the fix of S16, whose regression it was.
- **How it showed.** A `view` of one sample, 150 ms from the coordinators, ended only with the series, after 40 s.
- **Cause.** Each withdrawal failed the Usage tasks, and their new plan was outdated before it reached a node.
- **Fix.** After the first conflict, `UsageReader` keeps its plan and lets withdrawn samples read as missing. Its tasks then
  select 32 samples, so a node refuses few of them (H39). Only if a key or a span stays undecided does it ask a coordinator
  whether the batch has lost a sample, and then it fails as before.
- **Test.** `test_distant_sparse_subset_finishes`, seen to fail without the fix.
- **Cost.** That query took 4.7 to 4.9 s in 3 runs; the tester measured 2.0 s before the fix of S16. With one value among the
  1,500 samples of one tile, it took 8.2 and 14.7 s.

**Regression tests.**

- `tests/cluster/test_withdrawal_load.py::test_distant_sparse_subset_finishes`
