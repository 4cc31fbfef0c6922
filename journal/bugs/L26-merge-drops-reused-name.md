# L26: the merge of two histories dropped a batch that reused a withdrawn name

**Found by** a model that tested administration.

**Symptom.** The recovery refused, and `--allow-incomplete` dropped the whole batch with its unrelated samples.

**Cause.** The merge took a name for a duplicate even where the other batch had withdrawn it.

**Fix.** Only a name that is not withdrawn there is a duplicate. If the batch's own history had not seen that withdrawal, the
name is withdrawn from the merged batch, which is kept.

**Tests.** The regression test below; `HistoryMergeTest.BatchThatReusesAWithdrawnNameIsMergedWhole` and
`KeptWithdrawalAppliesToAMergedBatchWithOtherContent`.

**Cost.** None.

**Regression tests.**

- `tests/fault/test_merged_withdrawals.py::test_merge_keeps_batch_with_reused_name`
