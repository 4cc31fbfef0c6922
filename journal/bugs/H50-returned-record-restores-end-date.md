# H50: a returned record restored a removed end date

**Found by** a model that reviewed the fixes of the merge.

**Symptom.** The record of `user add --end-date` was absent during one recovery, and present in the next. That undid a later
`user update --end-date=never`, and the user was refused.

**Cause.** Every missed write of a user was merged, although a later write had built on it, and the earlier end date always won.
In a fork, too, an unchanged or since replaced date beat a changed one.

**Fix.** Only a catalog's last write of a user is merged. End dates are compared with the last common one: a changed date applies. Of two
changes the later one applies if their order is known, and otherwise the earlier date.

**Tests.** The regression test below; `HistoryMergeTest.ReturnedEndDateAppliesUnlessALaterEventChangedIt`; `MergePropertyTest`.

**Cost.** None.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_returned_record_keeps_later_end_date`
