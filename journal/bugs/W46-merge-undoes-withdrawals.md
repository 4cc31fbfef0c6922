# W46: the merge of two histories undid withdrawals and `--keep-info`

**Found by** a model that tested administration.

**Symptom.** When both histories had ingested one file, the withdrawal of either copy left the other one visible. A decision to
keep an INFO key was forgotten.

**Cause.** The merge ignored withdrawn batches, matched a batch's withdrawal only by attempt ID, and never copied a decision.

**Fix.** It pairs the ingests of equal content in the two histories, in their order, so that a withdrawal reaches its
counterpart but not a deliberate later ingest. Withdrawals, erased keys and the withdrawal of the batch pass to that
counterpart. Optional INFO keys stay visible if a decision followed every withdrawal.

**Tests.** The regression test below; `HistoryMergeTest.BatchWithdrawalReachesTheRepeatedIngestButNoLaterOne` and
`InfoKeysStayVisibleOnlyIfEveryWithdrawalHasADecision`.

**Cost.** None.

**Review.** A model that reviewed the fix found that a sample's withdrawal was still lost if the other history had withdrawn its
batch and ingested it again. It now reaches that later batch, whichever history is kept. Test:
`HistoryMergeTest.WithdrawalReachesTheBatchThatReplacedItsOwn`.

**Regression tests.**

- `tests/fault/test_merged_withdrawals.py::test_merge_keeps_withdrawals`
