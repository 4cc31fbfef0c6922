# H169: a query with a variant list crashed after two restarts

Status: fixed.

- **Found by** `make check-promises` with seed 90417, as one `calls --variants` of about 6,900 reads that ended with SIGSEGV. Our fix of [W113](W113-query-mixes-snapshots.md) caused it.
- **Symptom.** An ingest and a withdrawal made the query start three times.
- **Cause.** Each start mapped the list's contigs to the store's, but took the indexes of the former start for the list's own. The third read past an array; with X and `XY` in one store, the second did.
  Other memory there could have lost entries instead. The faulting instruction gave the line.
- **Fix.** Each pattern keeps its own contig in its text, and a further start first restores those. Copying the list would double its memory.
- **Cost.** About 2 bytes per pattern.
- **Failed test.** A cluster test with one restart and both contigs passed without the fix, by the chance of what followed the array, and was dropped.

**Regression test,** which crashes without the fix: `VariantListContigs.DoNotDependOnEarlierStates`
