# D23: Python's `count`, `scan_counts` and `calls` refuse `layout`

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** They raised `TypeError`, while the commands accept `--layout`.
- **Cause.** Only `Query` carried the layout, and each of three bindings applied the memory limit by itself.
- **Fix.** All queries pass one `ExecutionOptions`.
- **Test.** The regression test below.

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_count_accepts_layout`
