# S83: a withdrawn batch's manifest stayed in etcd's database files

Status: fixed.

- **Found by** two models that tested upgrades and the manual's limits.
- **Symptom.** After a recovery, the voters kept the former epoch's database for good. Without one, a batch that was withdrawn shortly after
  another stayed for 3.4 times the history retention, instead of 2.
- **Cause.** Nothing deleted an earlier epoch's directory. The defragmenter ignored withdrawals while a run was scheduled, and then waited a
  whole further delay.
- **Fix.** Each coordinator deletes its earlier epochs once a later one has the catalog's head, which the last transaction of its recovery
  creates. A first version deleted them as soon as the empty etcd cluster was loaded. The defragmenter keeps each withdrawal's time,
  and compacts all that are old enough.
- **Cost.** An operator can no longer inspect the former epoch's database after a recovery.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_recovery_deletes_the_databases_of_earlier_epochs`
- `tests/cluster/test_repeated_recovery.py::test_unfinished_recovery_keeps_the_database_of_the_earlier_epoch`
- `tests/unit/operations/defragmentation_schedule_test.cc::DefragmentationSchedule.EachWithdrawalIsCompactedAfterOneToTwoHistoryDurations`
