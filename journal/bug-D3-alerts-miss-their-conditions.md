# D3: Two alerts miss their conditions

Status: open.

- **Found by** the model that tested the part `operations`.
- **How it shows.** `FidelisCatalogUnavailable` is silent with 4 or 7 voters dead, and `FidelisNodeReadOnly` after failed
  fsyncs.
- **Cause,** from reading the code. The metric needs no quorum, the rule has no series without coordinators, and a node is
  unwritable for 10 s where the rule waits 5 minutes.
- **Fix.** None has been tried.
- **Test.** The script of D3 in `tests/regression`, which is expected to fail.
