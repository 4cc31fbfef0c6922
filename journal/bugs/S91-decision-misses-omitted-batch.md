# S91: A decision on INFO keys exited with 0 while its batch was left out

Status: fixed.

- **Found by** a model that followed a lead of the review of S74.
- **Symptom.** A forced recovery omitted a batch with a kept key. `withdraw --keep-info` of its withdrawn sample exited with 0, and the batch later returned with the key.
- **Cause.** No committed batch had the name, so nothing was recorded.
- **Fix.** The command reads the batch's manifest from its commit's record, and is refused if it would erase a kept key. Undecided keys return hidden, so
  they need no refusal.
- **Rejected.** Recording the decision: a recovery and a restore would both need to apply it, for a batch whose keys the confirmation does not show.
- **Cost.** The decision waits for the batch's return.

**Regression tests.**

- `tests/cluster/test_restore_reused_names.py::test_decision_on_an_omitted_batch_is_refused`
