# L96: A repeated withdrawal of a reused name erased the kept INFO keys of an earlier batch

Status: fixed.

- **Found by** a model that reviewed the fix of [S90](S90-decision-misses-returned-batch.md), which caused it. No release has it.
- **Symptom.** Once the later batch was withdrawn, or while it was not restored yet, `withdraw --allow-reused-names --keep-info none S` erased CSQ of the earlier one.
- **Cause.** The decision applied to the latest committed batch with the name.
- **Fix.** If an absent batch has the name too, a decision with that option is refused unless it changes nothing.
- **Review.** A model found the same loss if S was still a sample of the withdrawn, omitted or lost batch, since only withdrawn names were compared, and after a restore or a recovery had changed the order.
  The decision now uses the check that makes `withdraw` ask for the option, and the order of the ingests. A restore imports a withdrawn batch without its names, so a restored batch that precedes one counts as ambiguous, and so does one that a recovery has committed again.
- **Rejected.** Comparing the commit sequences: a restore imports withdrawn batches first. Ordering by the commits' times erased the wrong key after a step of the clocks, so a time only causes a refusal.
- **Cost.** Such a repetition exits with 1. So does a changed decision with that option for a restored batch that precedes an unrelated withdrawn one.

**Regression tests.**

- `tests/cluster/test_restore_reused_names.py::test_repeated_decision_erases_no_key_of_an_earlier_batch`
- `tests/cluster/test_restore_reused_names.py::test_decision_for_an_absent_sample_erases_no_key_of_an_earlier_batch`
- `tests/cluster/test_restore_reused_names.py::test_decision_applies_to_the_batch_that_was_ingested_last`
- `tests/cluster/test_restore_reused_names.py::test_decision_applies_to_the_last_ingest_after_a_recovery`
- `tests/fault/test_restore_clock_steps.py::test_repeated_decision_follows_the_order_of_the_backup`
