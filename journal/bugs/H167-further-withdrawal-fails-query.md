# H167: a second withdrawal before an erasure failed a query of other samples

Status: fixed.

- **Found by** a model that reviewed the fix of [S58](S58-withdrawal-reveals-private-variants.md), which caused it. No release has it.
- **Symptom.** A query or a dataset began while a batch's erasure was pending, and a further sample of that batch was withdrawn. At the next private record that no erasure had marked,
  it failed with a conflict, although it selected neither sample.
- **Cause.** Each block searched for its carriers when it was read. Whether a record without one has a row in the snapshot depends on the second sample, which the nodes no longer serve.
- **Fix.** `plan_with_private_sites()` lists the private records of the regions before the first row, when the query can still take a later snapshot. A dataset's plan has the list.
  - Under a series of withdrawals no search ever sees one state. So after a conflict the query reads up to 4 carriers of each record, and then takes a new snapshot, whose plan lists the
    remaining samples. A record is private if it had fewer than 4 and none remains. If all 4 are withdrawn, only that record is searched again.
  - For that task, a node hides the samples that were withdrawn after the grant, instead of refusing it.
  - `view --non-reference` of one batch still searches each block, since it reads few records and returns none without a carrier.
- **Options.**

  | Option | Why not |
  |---|---|
  | Hide every record without a remaining carrier | The rows would be those of no snapshot, and a dataset's chunks would lose rows |
  | Let a task read the second sample | It would reveal all of that sample's variants |
  | Mark the private records before a withdrawal is acknowledged | Each withdrawal would wait for a count of its batch, and the catalog's events cannot hold the marks of a large one |
  | Only repeat the search | It never ends during a series |
  | List the carriers block by block, with tasks that a node may refuse | Built. `test_read_finishes_beside_wait_and_withdrawals` took 242 s: each block waited for new grants in each round of tiles |
  | 2 carriers | Built. In H144's script both of some record were withdrawn, and searching again took 4.5 s |

- **Cost.**
  - Until the erasure, the first row waits for the search of all regions, and the sites are read twice. `ScanClient::open_scan()` of the C++ API blocks for it.
  - The list takes 8 bytes per private record, which the least memory limit counts, and each of a dataset's tasks receives it.
  - The carriers take 24 bytes per record, within an eighth of the memory limit. A query with more records repeats its search until no withdrawal overlaps it, which is
    [H170](H170-large-query-waits-for-withdrawal-series.md). H144's script took 47 and 49 s, against 24 s before S58, and 26 s with H144's second fix; single runs on a loaded host.
  - `BatchPlan` and `UsageOperator` gain a field each.

**Regression tests.**

- `tests/cluster/test_private_variants.py::test_running_query_outlasts_further_withdrawals`
- `tests/python/test_private_rows.py::test_dataset_outlasts_a_withdrawal_that_changes_no_row`
- `tests/python/test_private_rows.py::test_merged_dataset_keeps_private_records_outside_its_regions`
- `tests/python/test_private_rows.py::test_read_during_a_series_of_withdrawals_has_the_rows_of_one_snapshot`
