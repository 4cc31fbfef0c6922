# L23: a recovery succeeded without an acknowledged batch or withdrawal

**Found by** a model that tested the records on the nodes.

**Symptom.** With etcd old or empty, and the one node with the latest record late on each of 7 machines,
`recover-catalog` exited with 0 and no warning, and `view` returned a withdrawn sample or lacked a batch.

**Cause, fix and cost** are those of [L22](L22-siblings-confirm-abort.md). The refusal names the missing nodes in
`unresponsive_node_ids`.

**Test.** The regression test below.

**Regression tests.**

- `tests/fault/test_outdated_catalogs.py::test_sibling_node_does_not_answer_for_machine`
