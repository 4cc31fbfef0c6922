# L38: A recovery dropped parts that had a lost batch's name

- **Found by** a model that reviewed the fix of L31.
- **Symptom.** A batch was left out and ingested again in parts. A recovery before the commit dropped them without a warning.
- **Cause.** `list_uncommitted_plans` took the omitted batch, which is still in the events, for their commit.
- **Fix.** It ignores batches that this or the previous recovery has left out. If such a batch returns, it keeps its name, and a warning names the parts that are left out.
- **Test.** `test_parts_named_as_lost_batch_are_kept`.
- **Cost.** None.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_parts_named_as_lost_batch_are_kept`
