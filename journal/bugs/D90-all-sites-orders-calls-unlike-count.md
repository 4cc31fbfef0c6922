# D90: with `--all-sites`, `calls` orders alleles unlike `count`

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** `count` has G before C, and `calls` C before G.
- **Cause.** `calls` dropped the unselected batches, which decide the order at a position.
- **Fix.** It keeps them. The promise checker's exemption is removed.
- **Cost.** With `--all-sites` or a variant list, `calls` reads the site columns of every batch, as `count` does.

Tests:

- `tests/cluster/test_row_sources.py::test_calls_has_the_order_of_count`
