# L5: `withdraw --keep-info` erased keys of a batch that its prompt did not name

- **Found by** the model that tested the part `access`.
- **How it showed.** While the prompt waited, another batch got its first withdrawal. The answer erased that batch's keys too.
- **Cause.** The confirmed request repeated the user's arguments, and the coordinator resolved them again.
- **Fix.** The dry run returns a `DecisionScope`: each batch that it listed, with its number of withdrawn samples. The decision
  applies only to those batches. If one of them has had a further withdrawal without a decision, the listed keys are erased and
  the kept ones stay hidden, as if the command had run at its dry run. The prompt also prints each sample's name.
- **Options.** A digest of the whole scope would refuse the retry of a request that a coordinator had half executed, and one of
  two concurrent withdrawals from a batch. Checking `max_commit_sequence` alone misses an older batch's first withdrawal.
- **Tests.** The regression test below, and `tests/cluster/test_withdrawal_scope.py`.
- **Cost.** Three added fields, in wire version 3.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_keep_info_spares_unconfirmed_batch`
