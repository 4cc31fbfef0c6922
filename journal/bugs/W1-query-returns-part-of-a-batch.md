# W1: A query that overlaps a withdrawal returns a part of a batch

**Found by** the model that compiled the project's known issues. The behavior was documented, with a warning.

**How it showed.** `view` and `count` exited with 0 after a withdrawal, with missing cells and another AN in their later
rows. After the withdrawal of all its batches, a `view` exited with 0 after 5% of the rows.

**Cause.** A scan's plan is fixed when it opens. Three later responses can give it other data: renewed grants, which make
the nodes hide a sample; stripe records, which name erased chunks; and the deferred slots of a large plan. The first two
only set a flag unless the query named the sample, and the third checked only the samples. W2 to W6 have the same cause.

**Fix.** When a scan opens, its `SnapshotGuard` lists what it returns of each batch: the samples, whether it uses their
calls, and the INFO keys. Each of the three responses has the revision of the latest withdrawal. Before the scan uses
one with a new revision, a coordinator compares the list with its catalog, and any difference ends the scan with
`kConflict`. The check covers all batches, since a batch without further sites still has assumed calls. The warning, the
truncation of a batch's rows and the tasks without a result are deleted.

**Options.**

| Option | Why not |
|---|---|
| Fail whenever a batch's `manifest_digest` changes | It fails `count -s A` after the withdrawal of B, which changes nothing |
| Check only the batch whose grants are renewed | It misses the assumed calls of a batch that is no longer read |
| Check once, at the end | The rows before the failure would mix two states |

A query that has already received all its chunks still finishes, with its whole snapshot. The first version of the test
met this: constant site columns compress so well that `view -G` had read all of them before its first row.

**Tests.** `tests/cluster/test_running_withdrawal.py` and `test_withdrawal_ends_the_running_queries_that_it_affects`.
They, and the end of `test_withdrawal_during_a_scan_affects_only_that_sample`, replace tests that demanded the warning.
Each command must now return its whole earlier answer, or fail after a prefix of it.

**Cost.** A long export that a withdrawal affects must be repeated. Any other running scan makes one more coordinator
call after a withdrawal. Clients and servers must be upgraded together.

Without a withdrawal, any cost was within the noise of a heavily loaded host. These are seconds of alternating runs on two
generated batches of 1,000 samples and 40,000 sites, with equal output.

| Query | 727122b | With the fix |
|---|---|---|
| `view -Ou --fields GT` | 0.17, 0.18, 0.18, 0.16, 0.24 | 0.18, 0.16, 0.20, 0.27, 0.22 |
| `view -s SAMPLE` | 0.14, 0.07, 0.03, 0.04, 0.04 | 0.10, 0.03, 0.04, 0.08, 0.07 |
| `count` | 0.10, 0.08, 0.07, 0.14, 0.10 | 0.08, 0.07, 0.07, 0.07, 0.12 |

**A find in the fix.** The model that reviewed it ran a `view` across two catalog recoveries with a withdrawal between them, and
got missing cells with exit code 0. Both recoveries gave the batch's record the same revision, so the guard skipped its check.
The responses now have a digest of the withdrawals in place of the revision (`PlanningTest.WithdrawalDigestDiffersAtEqualRevisions`).

**Regression tests.**

- `tests/cluster/test_queries_during_withdrawal.py::test_query_returns_whole_batch_or_none`
- `tests/cluster/test_queries_during_withdrawal.py::test_withdrawal_of_all_batches_fails_query`
