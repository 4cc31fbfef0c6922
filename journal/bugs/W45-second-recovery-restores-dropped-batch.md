# W45: a recovery restored a batch that an earlier one had dropped, beside its repeated ingest

**Found by** a model that tested administration.

**Symptom.** Two batches had one name, a withdrawn sample returned, and the others were counted twice.

**Cause.** The drop was in no event, and one history was replayed without checks.

**Fix.** That of [L20](L20-upgrade-recovery-changes-freeze.md): a recovery's last event lists what it left out, and a
returned batch yields to a later one. A part that was left out stays out, since its site group indexes can have been
issued again. A batch that is still missing gives only a warning in later recoveries.

A dropped batch whose machines return stays absent until the next recovery, or until it is ingested again.

**Tests.** The regression test below; `test_data_that_returns_after_an_incomplete_recovery_changes_nothing_later`;
`test_part_that_a_recovery_left_out_stays_out`.

**Cost.** None.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_dropped_batch_stays_dropped`
