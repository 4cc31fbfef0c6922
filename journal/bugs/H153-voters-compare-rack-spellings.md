# H153: the voters took two spellings of a label for two racks

Status: fixed.

- **Found by** a model that read the fix of [L80](L80-respelled-rack-counts-twice.md). It was shown in the policy's unit test, and not on a cluster.
- **Symptom.** With labels such as `r1` and `R01`, which earlier releases accepted, 4 voters could stay in one rack. A client whose coordinators were all in that
  rack got no others, and a first start did not wait for every standby.
- **Cause.** The supervisor compared the labels as they were written, while placement normalized them.
- **Fix.** All three decisions use `normalize_rack_label`.
- **Cost.** None.

**Regression test.** `Replacement.SpellingsOfALabelAreOneRack` in `tests/unit/operations/membership_policy_test.cc`.
