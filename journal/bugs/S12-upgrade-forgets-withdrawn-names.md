# S12: after an upgrade, repeating an ingest restored a withdrawn sample

**Found by** a model that tested the operator's procedures.

**Symptom.** Under 0.1.0 a sample was withdrawn, and later its batch. After the upgrade the original ingest succeeded
without `--allow-reused-names`.

**Cause.** Only the newer `withdraw --batch` stores hashes of the withdrawn names, and nothing migrated older batches.

**Fix.** `migrate_withdrawn_names` takes the withdrawn indexes from the events and the names from the manifest in the commit's
record, and stores the hashes in an event. The leader's audit runs it, and so does each ingest before its check. If no live
node holds the manifest, the names are unknown, and it is tried again later.

**Test.** The regression test below.

**Cost.** An ingest parses the events once more if the store has a withdrawn batch without hashes.

**Regression tests.**

- `tests/cluster/test_release_upgrade.py::test_withdrawn_names_are_remembered`
