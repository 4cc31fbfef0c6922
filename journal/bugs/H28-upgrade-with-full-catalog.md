# H28: a cluster that was upgraded with a full catalog served no scan

**Found by** a model that tested the operator's procedures.

**Symptom.** 0.1.0 served scans with a full catalog. After the upgrade they failed with "the catalog has no grant keys yet".

**Cause.** Scans need grants, and the first signing keys are a write, which a full etcd refuses.

**Fix.** While the catalog has no keys, every coordinator derives the same one from the nodes' disk IDs. They come from
`getentropy`, and no reader or ingester receives them. Random keys replace it as soon as a write succeeds.

**Options.** Clearing etcd's alarm does not help while the database is over its quota.

**Test.** The regression test below.

**Cost.** Until the quota is raised, the holder of a node's disk can compute that key.

**Is the key guessable?** No, from reading both releases. It is a SHA-512 of at least 4 IDs with 62 bits from `getentropy` each. The
IDs are only in `identity.toml`, heartbeats, etcd and the nodes' record `nodes`: in no log line, metric or response to a user.
`GetRecordRequest` needs the server role, so admins cannot read them either. A host's holder has the server role anyway.

**Regression tests.**

- `tests/cluster/test_release_upgrade.py::test_full_catalog_serves_scans`
