# L64: the errors of Debian 13's etcd are read as empty answers

Status: fixed.

- **Found by** a model that ran the unit tests on Debian 13 ([release check](../release-check.md)).
- **Symptom.** A write to a full catalog failed with "the catalog has changed: revision=0". From the code: a failed read returned no keys,
  a barrier without a quorum succeeded, and a transaction that had timed out, and so might have committed, counted as refused. No loss was observed.
- **Cause.** A response counted as an error only if it had the field `error`. Debian 13 builds etcd 3.5.16 with grpc-gateway 2.20, whose
  errors have only `code` and `message`. Debian 12's etcd is not affected.
- **Fix.** `gateway::parse_response()` reads the errors of both gateway versions, for unary calls and streams.
- **Earlier versions** have the bug if `etcd.program` names such an etcd. An earlier trial of that set-up had passed an upgrade, an ingest and a cold start.

**Regression tests.**

- `GatewayJson.ErrorsOfBothGatewayVersionsAreErrors`
- `SmallCatalogTest.FullCatalogRefusesWritesAndStillServesReads`, on Debian 13
