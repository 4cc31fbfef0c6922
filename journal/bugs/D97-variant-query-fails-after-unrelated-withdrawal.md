# D97: a running query with variants or `--all-sites` fails after an unrelated withdrawal

Status: fixed.

- **Found by** a model that reviewed the fix of D86.
- **Symptom.** `view`, `calls` and `count` exited with 1 when a batch without a selected sample or a record on their contigs was withdrawn.
- **Cause.** Such a query plans every batch, and `capture_token()` made each a dependency of the scan.
- **Fix.** A batch without a selected sample or a planned slot is no dependency, since the scan reads nothing of it.
- **Cost.** None. An unselected batch with a site group that overlaps the regions stays a dependency: only its sites show whether it adds a row.

**Regression test.**

- `tests/cluster/test_unrelated_withdrawals.py::test_query_of_all_sites_outlives_a_batch_without_its_rows`
