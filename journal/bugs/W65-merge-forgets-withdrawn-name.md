# W65: the merge forgot a withdrawn name

**Found by** a model that reviewed the fix of W46.

**Symptom.** Both histories ingested a file; one withdrew a sample, the other the batch. After the merge the file was accepted
without `--allow-reused-names`, and the sample was back.

**Cause.** Withdrawn names are stored in their batch's record, and a batch that is left out has none.

**Fix.** A withdrawn batch of the same content takes the names. The same cause had three more cases: a batch left out for a conflict,
for a withdrawn successor, or by an incomplete recovery. There the names go to a withdrawn record under a derived attempt ID.
A tombstone under the batch's own ID would have its chunks deleted.

**Tests.** The regression test below; `MergePropertyTest`; `HistoryMergeTest.BatchWithAWithdrawnSuccessorLeavesItsWithdrawnNames`;
`test_lost_part_needs_consent_once_and_a_lost_batch_keeps_its_withdrawn_names`.

**Cost.** One record for each such batch. While no record of its manifest is reachable, its names are unknown.

**Regression tests.**

- `tests/fault/test_merged_withdrawals.py::test_merge_remembers_withdrawn_name`
