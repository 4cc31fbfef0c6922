# D25: `cluster configure` repeats a node ID that was corrected by hand

- **Found by** the model that tested the part `procedures`.
- **How it shows.** Two hosts got the same ID.
- **Cause.** A new ID was the number of nodes.
- **Fix.** It is the greatest ID plus one.
- **Test.** The regression test below.

**Regression tests.**

- `tests/fault/test_machine_lists.py::test_configure_skips_corrected_node_id`
