# H167: a second withdrawal before an erasure fails a query of other samples

Status: open.

- **Found by** a model that reviewed the fix of [S58](S58-withdrawal-reveals-private-variants.md), which causes it. `test_read_finishes_beside_wait_and_withdrawals` (H39) showed it
  until its batch was given a fixed site list.
- **Symptom.** A query or a dataset begins while a batch's erasure is pending, and a further sample of that batch is withdrawn. At the next private record that no erasure has marked,
  it fails with a conflict, although it selects neither sample, and even if the second withdrawal changes no row. During a series of withdrawals from one batch, a long query may
  never finish. It did before S58's fix. No row is wrong.
- **Cause.** The record has no remaining carrier. Whether it forms a row in the query's snapshot depends on the calls of the second sample, which the nodes no longer serve.
- **Options.** None was built.

  | Option | Why not |
  |---|---|
  | Hide every record without a remaining carrier | The rows would be those of no snapshot, and a dataset's chunks would lose rows |
  | Let a task read the second sample | It would reveal all of that sample's variants |
  | Mark the private records before a withdrawal is acknowledged | That ends the bug, but each withdrawal would wait for a count of its batch, and the marks need a store that the catalog's events cannot give a large batch |

- **Workaround.** Withdraw all samples in one command, or run `wait` between withdrawals. Then run the query again.
- **Test.** `test_dataset_outlasts_a_withdrawal_that_changes_no_row`, which is expected to fail.
