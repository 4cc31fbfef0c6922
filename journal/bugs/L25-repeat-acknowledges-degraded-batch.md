# L25: A repeated ingest acknowledged a degraded batch

**Found by** two models, which tested the core and the administration.

**How it showed.** An ingest died between its commit and its exit, and one machine was lost. The repeat exited with 0 at a margin of 2, and 3 more losses made the batch unreadable. A further repeat still exited with 0.

**Cause.** Only the request that made the commit, or finished the part, asked the nodes for the chunks.

**Fix.** Every acknowledgment confirms the primaries: that of a repeated ingest, `--commit` or `--part`, and a retry within one command. The coordinator asks the leader to repair
that batch's lost primaries at once, also during a pause, since the grace period is longer than the client's timeout.

**Options.** Suspending the grace period as `wait` does would start the repair of every batch, and of none during a pause.

**Tests.** Both `test_repeated_ingest_checks_chunks` scripts, and `test_repeat_waits_for_the_repair_of_a_lost_primary`.

**Cost.** A repeat asks the batch's nodes, and exits with 1 if the repair takes more than 120 s.

**Regression tests.**

- `tests/fault/test_ingest_acknowledgment.py::test_repeated_ingest_restores_redundancy`
- `tests/fault/test_ingest_acknowledgment.py::test_repeated_ingest_checks_chunks`
