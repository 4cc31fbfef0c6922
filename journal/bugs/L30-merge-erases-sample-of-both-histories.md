# L30: the merge erased a sample that both histories had ingested again

**Found by** a model that reviewed the fix of W46.

**Symptom.** Both histories replaced a batch with one corrected file, and the other one had first withdrawn a sample. After the
merge that sample was withdrawn, without a warning.

**Cause.** The merge took one event at a time. It forwarded the withdrawal to the kept replacement, and then left out the later
ingest as a repetition. Three functions each had their own rule for which batch a withdrawal reaches.

**Fix.** One rule replaces them: a withdrawal reaches another history's sample if its own history has withdrawn that name more often.
It spares a sample that its own history ends with in equal content. Each such withdrawal gives a warning. The same rule applies
to a record that returns after an incomplete recovery. Undoing the withdrawal at the later ingest was rejected, since the
withdrawals of a batch only grow.

The invariants are now in docs/internals/catalog-protocol.md. Their property test found three more faults while the fix was written:

- a second recovery took a batch for superseded by a merged one that had the name only as withdrawn;
- a count that subtracted the withdrawals of earlier merges missed the next real one;
- a tombstone from an earlier merge shifted the pairing of repeated ingests, which gave a false conflict.

Reading found another: the revocation of a machine was dropped if the kept history had revoked only its key.

**Tests.** The regression test below; `MergePropertyTest`, which passed 100,000 seeds once and keeps 2,000;
`HistoryMergeTest.ReturnedWithdrawalSpares...`, `SupersededBatchSpares...` and `RevocationOfAMachineExtendsThatOfItsKey`.

**Cost.** None outside a recovery. If the withdrawal's record is merged while every record of the later ingest is out of reach,
nothing shows the reuse, and the sample is withdrawn with the warning.

**That remainder is outside the promises, and has no fix.** The later ingest's record was on at least 4 machines, so it takes 4 or more
simultaneous faults, after those that forked the catalog. The reachable records are then exactly those of a history that ended with the
withdrawal, for which the merge must withdraw the sample. A model ran the regression case with copies of that record deleted before the
merge, once each: with 1 copy left the sample stayed, and with none it was withdrawn with the warning. The later ingest's chunks are unlisted, and so kept.

**Regression tests.**

- `tests/fault/test_merged_withdrawals.py::test_merge_keeps_sample_of_both_histories`
