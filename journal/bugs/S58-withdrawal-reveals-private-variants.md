# S58: a withdrawal reveals the sample's private variants

Status: fixed.

- **Found by** a model that compared the promises with the answers after a withdrawal.
- **Symptom.** A batch of variant sites lists a site only if it has a carrier. After a withdrawal, and after its erasure, the rows
  with AC=0 were therefore the variants that only the withdrawn samples carried. Every reader got them.
- **Cause.** An erasure removed cells and kept the site list, and every record formed a row.
- **Options.** Of `100 A G GT 0/1 0/0 ./.`, the first sample is withdrawn, and a later batch has a carrier. With the record, that row has AC=1
  and AN=4. Without it, AN is 2, or 6 under `--unlisted reference`. So the record cannot leave the disks unless other people's calls change.

  | Option | Leak | Answers |
  |---|---|---|
  | Remove the record | None, but for private alleles of multiallelic records | A no-call becomes an assumed `0/0`, GQ and DP are destroyed, and a freeze's AN and AF change |
  | **Form no row from it, but serve the rows of other records** | The disks keep it, and readers see each allele that another batch lists | Unchanged, but an export of the batch alone lacks the remaining samples' calls there |
  | Keep it as `ALT=.` | Its position, which identifies nearly as well | Split rows keep their calls, and stored rows lose them |

- **Fix.** The second option, as [the reference](../../docs/reference/withdrawal.md#private-variants) describes it.
  - An ingest marks each variant without a carrier in the site page's format table. The erasure marks each private record there with the
    batch's number of withdrawn samples, so a dataset keeps the rows of its snapshot. It clears a mark whose record has a carrier again.
  - Until the erasure, `PrivateSiteFinder` asks the nodes for a remaining carrier, by Usage tasks. An earlier mark only spares a conflict.
  - A scan without context omits the stored rows that have only private records. With context they stay in the block for the derivation, and
    no stored, merged or split row is formed from them alone. The probes of a query still see every record.
  - A variant list matches a private record only if another record forms that row, which a second search decides. That record may lack the ID.
  - A batch of an earlier version has no marks. Its first `withdraw` counts it, and stores the records without a carrier in the
    `BatchRecord`, from where backups and recoveries take them. Every earlier erasure is repeated, also after a restore.
- **Rejected.**

  | Design | Why not |
  |---|---|
  | A task that tells whether a withdrawn sample is a carrier | It would reveal all of that sample's variants, and not only the private ones |
  | The erasure finds the records that had no carrier | The tiles may be erased before the site chunk, and queries need the answer before either |
  | No marks, and Usage tasks for good | Every lookup of one sample would read the whole batch |
  | A private record joins a merged row only over a shared allele | It changed AN ([W222](W222-private-record-changes-merged-row.md)) |
  | A query that meets a further withdrawal hides what is private by then | Its rows would be those of no snapshot |

- **Limits.** The record stays stored, so a modified client can read it. A record with a remaining carrier keeps its other alleles, and a
  `*` still shows a private deletion. Where an earlier version made the first withdrawal, the two kinds of record without a carrier cannot be told apart, and
  the declaration decides. The list of an earlier batch has a limit, because it is part of each event of the batch ([S94](S94-private-variants-after-listed-runs.md)).
- **Cost.**
  - Until the erasure, a query of a batch reads GT of all remaining samples at each record whose carrier is in a late tile or absent. It therefore also
    needs those tiles, and `list-damage` says so.
  - That search precedes the first row, because a further withdrawal would otherwise fail the query ([H167](H167-further-withdrawal-fails-query.md)).
  - An export lacks the private records, and its `##fidelis_site_count` counts them. So an ingest of it needs an explicit `--unlisted`, as after any removal of sites.
  - An erasure reads GT of the whole batch, and also rewrites the site chunks of a batch with only GT.
  - The format table, `Stripe`, `BatchRecord`, `BatchFiles`, `RecordKinds`, `WithdrawRequest` and `UsageOperator` gain fields. Versions are unchanged.
- **Tests that cover less.** Three now ingest with `--unlisted missing` to keep their rows, and so no longer cover a batch with private records:
  `test_view_returns_no_partial_cells`, `test_withdrawal_keeps_the_local_alleles` and
  `test_counts_describe_the_remaining_samples`.

**Regression tests.**

- `tests/cluster/test_private_variants.py`
- `tests/python/test_private_rows.py::test_arrays_and_datasets_keep_the_rows_of_their_snapshot`
- `tests/fault/test_machine_faults.py::test_private_records_stay_hidden_while_machines_are_down`
