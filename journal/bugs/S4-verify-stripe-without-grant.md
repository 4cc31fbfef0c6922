# S4: `VerifyStripeRequest` needed no grant

- **Found by** a model that tested the part `access`.
- **Symptom.** An ingester could confirm the bytes of a withdrawn tile, and make a node connect to an address from the
  request.
- **Cause.** The method was open to ingesters, although only the scrubber calls it. The node reads with its own
  credentials.
- **Fix.** Only servers may call it. Of the other methods that users may call, only `RelayCallRequest` has an address,
  which is checked against the node list.
- **Tests.** `test_verify_stripe_needs_grant`, and `OnlyServersDeleteBuildOrWriteRecords`. The verification in
  chunk_recovery_test.cc now has the server role and the same assertions.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_node_authorization.py::test_verify_stripe_needs_grant`
