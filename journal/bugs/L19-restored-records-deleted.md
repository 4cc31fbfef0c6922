# L19: copying a backup of 0.1.0 over upgraded directories deleted every commit record

**Found by** a model that tested the operator's procedures.

**Symptom.** All 7 nodes removed their records as corrupt. `recover-catalog` then replaced the restored etcd cluster, which
had the last copy of the batch, and restored nothing.

**Causes.** The marker `records.migrated` survived the copy, so the former checksums were refused. A refused record was
unlinked. And a recovery ignored that a fenced catalog could not store its events before the next epoch began.

**Fix.** An `identity.toml` of version 1 removes the marker before it is rewritten. A refused record is renamed to
`NAME.damaged`, tried again at each start, and removed only by a new copy. A recovery stores the former catalog's events
under the nodes' present epoch number, and without `--allow-incomplete` starts no epoch while etcd has the only copy of one.

**Options.** Always accepting the former checksum would admit another cluster's records.

**Tests.** The regression test below; `RecordStoreTest.DamagedRecordIsKeptUntilItIsReplaced`;
`test_recovery_keeps_an_event_that_only_a_fenced_catalog_has`.

**Cost.** A recovery on a fenced catalog can also restore a change that it never acknowledged.

**Regression tests.**

- `tests/cluster/test_release_upgrade.py::test_restored_records_are_kept`
