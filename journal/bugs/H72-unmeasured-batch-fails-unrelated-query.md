# H72: A withdrawal fails queries of other samples until an earlier batch is measured

- **Found by** the model that tested the part `restarts`. It is a regression of the fix of W13.
- **How it showed.** A query of a sample of unknown ploidy failed with "a selected sample was withdrawn" while unselected
  samples were withdrawn: 3 of 4 queries in the script.
- **Cause.** Such a query measures the ploidies of the whole batch, and returned that scan's conflict.
- **Fix.** `measure_autosomal_ploidies` resumes at the interrupted contig, once per increase of the withdrawn sample count.
- **Test.** `test_unmeasured_batch_allows_unrelated_query`, on a store that 727122b wrote. A first fixture of
  20,000 nearly equal rows did not show the bug.
- **Cost.** Until the batch is measured, such a query reads the contig again after each withdrawal; not timed.

**Limit,** from its review. Until the batch is measured, such a query starts its check again after each withdrawal, and so waits for the end of a rapid series.

**Regression tests.**

- `tests/cluster/test_format_2_batches.py::test_unmeasured_batch_allows_unrelated_query`
