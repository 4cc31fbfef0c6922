# L20: the recovery after an upgrade could rewrite a freeze and duplicate a batch

**Found by** a model that tested the operator's procedures.

**Symptom.** A store of 0.1.0 had a record that an incomplete recovery had ignored. In about half of the runs, the recovery
after the upgrade changed a freeze's batches. If the batch had been ingested again, its samples existed twice, and
`withdraw` removed only one of them.

**Cause.** Events of 0.1.0 have no digest of their predecessor, so `trace_history` took the record with more copies for
each sequence, and replayed a mixture of two histories without checks.

**Fix.** A catalog with such events stores their names in a history record on the nodes, and the merge follows it. The other
history is traced through the events that were not kept. Without that record, a recovery's own event wins with a warning,
and any other choice is a loss that needs `--allow-incomplete`; withdrawals and revocations of both still apply.

**The same mistake without 0.1.0.** A batch that `--allow-incomplete` had left out was replayed in its place once its
records or chunks returned, although later ingests and freezes had not seen it. A recovery's last event now lists what it
left out. A returned batch joins no freeze of that time, and yields to a later batch with its name or samples, to which
its withdrawals pass. Recoveries of earlier releases left no such list, so for them only the duplicates are detected.

**Options.** An event that names the history would have to be written by a catalog that has already been stopped.
Reading the former etcd cluster during the merge fails once the new epoch has replaced it.

**Tests.** The regression test below; `ReleaseHistoryTest.*`; `HistoryMergeTest.Returned*`;
`test_data_that_returns_after_an_incomplete_recovery_changes_nothing_later`.

**Cost.** A recovery decompresses each manifest once more.

**Regression tests.**

- `tests/cluster/test_release_upgrade.py::test_recovery_keeps_freeze`
