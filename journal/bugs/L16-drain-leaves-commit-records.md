# L16: A drain moved no commit record

**Found by** a model that tested the operator's procedures.

**How it showed.** After growth from 7 to 14 machines and drains of the first 7, the remaining machines had every chunk and no commit record. A recovery restored no batch.

**Cause.** Copies on drained machines counted towards a record's 7, new records went to them, and `wait` did not look at records at all.

**Fix.** `RecordReplicas` neither counts nor chooses drained machines. `wait` and `drain` succeed only after `CatalogGuard::settle_records` has listed the records of every node that is not down, and topped them up.

**What failed.** The first version required a listing from every node that sends heartbeats. A node with an unmounted directory sends them and refuses the listing, so `wait` never returned.
The nodes that the leader has as down are now left out.

**Test.** `test_drain_moves_commit_records`.

**Cost.** One listing per node at the end of each `wait`.

**Regression tests.**

- `tests/fault/test_recovery_durability.py::test_drain_moves_commit_records`
