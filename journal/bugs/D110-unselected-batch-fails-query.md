# D110: the reference omits that a withdrawal from an unselected batch can fail a query

Status: fixed.

- **Found by** a model that tested the fix of [S58](S58-withdrawal-reveals-private-variants.md).
- **Symptom.** `view --all-sites` of one batch failed with a conflict when a second sample of another batch was withdrawn before the first one's erasure. The table of
  running queries said that it finishes.
- **Cause.** That batch's private records decide the query's rows too, and only the newly withdrawn cells could tell which were private in its snapshot. The table named only selected batches.
- **Fix.** The table has a row for this case. The behavior is unchanged, since any other would return the rows of no snapshot.
- **Tests.** None is new. `test_arrays_and_datasets_keep_the_rows_of_their_snapshot` has the same conflict for a selected batch.
