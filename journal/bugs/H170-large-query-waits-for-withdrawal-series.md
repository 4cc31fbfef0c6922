# H170: a large query waits for a pause in a series of withdrawals

Status: open.

- **Found by** the model that fixed [H167](H167-further-withdrawal-fails-query.md), as what remains of it.
- **Symptom.** A query starts while a batch's erasure is pending, its regions have a private record, and they have more than one record per 192 bytes of its memory limit: 350,000 at the least limit.
  While each of its searches overlaps a further withdrawal from that batch, it writes no row. It then succeeds.
- **Cause.** Only a table of each record's carriers lets a search outlast a withdrawal, and that does not fit. So the query repeats the search with a later snapshot.
- **Options.** Keeping only the records with few carriers saves little, since most variants are rare. A table on the client's disk would end the bug, but no query has temporary files yet. Neither was built.
- **Workaround.** Withdraw all samples in one command, raise `--memory-limit`, or query smaller regions.
- **Test.** `test_large_query_finishes_during_a_series_of_withdrawals`, which is expected to fail. Its trigger depends on timing, so the mark is not strict.
