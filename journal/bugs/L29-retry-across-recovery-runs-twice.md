# L29: A write that was retried across a recovery ran twice

- **Found by** the model that tested the part `core`, from a suspected lead.
- **How it showed.** The response to one `genes import` was lost, a second import was acknowledged, and the catalog was
  recovered. The first client's retry then replaced the second annotation.
- **Cause.** A recovery loses the outcomes and restarts etcd's revisions, and `check_horizon` compared revisions of two epochs.
- **Fix.** `base_revision` includes the epoch number, so a request of an earlier epoch precedes the horizon. It is refused with
  "may or may not have taken effect; run the command again".
- **Options.** Outcomes as events would let the retry succeed, but would add a record on 7 machines for every refusal and dry run.
- **Test.** The regression test below.
- **Cost.** Every write that spans a recovery fails, and must be repeated.

**Regression tests.**

- `tests/fault/test_recovery_durability.py::test_retry_across_recovery_keeps_later_write`
