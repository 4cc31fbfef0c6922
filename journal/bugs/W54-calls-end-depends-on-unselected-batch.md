# W54: An unselected batch makes `calls --fields END` return `.`

**Found by** the model that tested the part connectors.

**How it showed.** Two deletions of one batch lost their END once another batch declared FORMAT/END.

**Cause.** `make_call_schema` looked for that field among the keys of the whole store.

**Fix.** It looks only in the selected batches.

**Test.** The regression test below. **Cost.** None.

**Regression tests.**

- `tests/cluster/test_output_values.py::test_calls_end_is_independent_of_unselected_batch`
