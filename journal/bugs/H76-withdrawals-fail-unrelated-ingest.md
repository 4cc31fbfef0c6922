# H76: Withdrawals from a batch with FORMAT/LEN fail an unrelated ingest

Status: fixed.

- **Found by** a model that tested the core.
- **How it showed.** After two withdrawals during its comparison of REF alleles, an ingest exited with 1.
- **Cause.** A withdrawal failed every scan of such a batch, also one that uses no span.
- **Fix.** The scans of ingest and erasure set `ignores_spans` in their dependencies.
- **Tests.** `test_unrelated_ingest_succeeds`, seen to fail without the fix.

**Regression tests.**

- `tests/cluster/test_withdrawal_load.py::test_unrelated_ingest_succeeds`
