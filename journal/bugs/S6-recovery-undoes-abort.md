# S6: a recovery undid `ingest --abort`, and `--commit` then published a withdrawn sample

**Found by** two models, which tested access control and the catalog.

**Symptom.** Parts were aborted while maintenance was paused. Their samples were ingested again and withdrawn. After a
recovery the parts were back, and their commit returned the withdrawn sample.

**Cause.** A finished part was an event, but its abort was not. Only maintenance told the nodes of it.

**Fix.** An abort or an expiry is an event if the attempt's plan is in one, and `--abort` returns only once it is
replicated. That event is no evidence for a deletion, which still needs the absence of a commit on all but 3 machines.

Earlier releases left such aborts without an event, and parts also vanish in an incomplete recovery or a forked history. So
a recovery restores no parts whose name or samples a later batch has had. It warns, and keeps their chunks, which `status`
lists as unknown.

**Options.** Repeating the check of withdrawn names at the commit needs the reservation's `--allow-reused-names`, which
stored plans lack, and would leave the cells on disk while the erasure counts as complete.

**Tests.** The regression test below; `test_expired_parts_stay_aborted`;
`test_data_that_returns_after_an_incomplete_recovery_changes_nothing_later`.

**Cost.** `--abort` of finished parts needs 4 writable machines to exit with 0.

**Review.** A model that reviewed the fix found that parts of another history were compared only with kept batches of a greater
sequence, although the sequences of two histories say nothing about their order. They are now compared with every committed
batch. Test: `HistoryMergeTest.MergedPartsConflictWithAKeptBatchOfAnySequence`.

**Regression tests.**

- `tests/fault/test_reissued_identifiers.py::test_aborted_part_is_not_restored`
