# H14: The drain of a voter succeeded without a standby

**Found by** a model that tested the operator's procedures.

**How it showed.** With `--coordinators 7`, 4 voters were drained and switched off, each drain with exit code 0. The fourth ended the catalog and its recovery.

**Cause.** The voters counted as settled when no replacement was possible.

**Fix.** They are settled only as 7 healthy voters, none drained. After 20 s without a standby, the drain exits with 1 and says so; the machine stays marked.

**Options.** Refusing the drain at its start would also refuse it while a standby is starting.

**Tests.** `test_drained_voters_are_replaced`, `test_drained_voter_needs_a_standby`.

**Cost.** Retiring a voter needs a standby.

**Regression tests.**

- `tests/fault/test_voter_replacement.py::test_drained_voters_are_replaced`
