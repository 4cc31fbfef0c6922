# H70: a gene query read the whole contig of a sparse, earlier batch

- **Found by** the model that tested the part `values`.
- **Symptom.** A `count` of 2 kb, on a batch of 727122b with 2,000 samples, 300,000 sites and 95% no-calls, took 1.28 CPU seconds instead of 0.03.
- **Cause.** The second fix of W13 checked the ploidy of every sample with few calls on its whole contig, in every query.
- **Fix.** The third fix of W13: the maintenance leader measures the ploidies once and stores them.
- **Test.** The regression test below. The tester's version timed the query and needed the programs of 727122b. This one restores a store of that
  version with 20 such samples, and counts the bytes that the nodes send: 3,623,507 before the fix, and 12,475 with it, as many as without assumed genotypes.
- **Measured.** On a busy machine, the tester's version passed with 0.26 CPU seconds against 0.03, as the mean of five queries directly after the upgrade.
  In another run, the first five took 0.72 each, and the following ones, 2 s later, 0.03.
- **Cost.** Queries still read the contig until the result is stored. See W13.

**Regression tests.**

- `tests/cluster/test_format_2_batches.py::test_gene_count_reads_only_its_region`
