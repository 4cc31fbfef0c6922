# S61: a mask reveals a FORMAT key that a withdrawal removed

Status: open.

- **Symptom.** Of `GT:GQ 0/1:50 0/1:.`, the first sample is withdrawn, and `view` shows `GT 0/1`. `--min-gq` masks that call, but
  fails on a record that never had GQ. So a reader learns that the record had the key, though not its value. That needs a record in
  which a remaining sample has a call, and none has a value.
- **Cause.** [W96](W96-mask-drops-records-without-field.md) counts a removed key as present. The answers are therefore the same before
  the withdrawal, after it, and after the erasure.
- **Options.** Counting it as absent would let a withdrawal fail a freeze's query, or unmask other samples' calls under
  `--absent-mask-field keep`. Until the erasure, a count of some samples would also need the cells of all others to find such a key.
- **Attempt.** [A patch](../experiments/removed-mask-fields.patch) counts it as absent, at those costs. It passes its own differential test, and awaits a second model.
- **Test.** `test_mask_does_not_reveal_the_field_of_a_withdrawn_sample`, which is expected to fail.
