# S81: An ingester read hidden INFO values during a restore

Status: fixed.

- **Found by** a model that tested the access control at 59e34c3b.
- **Symptom.** Before the commit of a restored batch, `GetSiteGrantRequest` returned a grant without a redaction, and a site task returned a key that awaited `--keep-info`.
- **Cause.** The attempt's record gets its withdrawals with the commit, and the method served every attempt that was not removed.
- **Fix.** It serves an uncommitted attempt only if that has parts, for whose commit it exists. A restore has none.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_restore_withdrawals.py::test_ingester_gets_no_site_grant_during_a_restore`
