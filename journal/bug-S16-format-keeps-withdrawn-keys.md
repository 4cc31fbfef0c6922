# S16: FORMAT keeps keys that only the withdrawn sample had

Status: open.

- **Found by** the model that tested the part `access`.
- **How it shows.** After the erasure, `GT:PGT:PID` with only missing values marks the withdrawn sample's phased call.
- **Cause,** from reading the code. `find_narrowest_shape` never narrows below one value, and the erasure keeps each record's
  format.
- **Fix.** A scan of all remaining samples omits such keys at once (`omit_unused_fields`). For subsets, the erasure marks them in
  the site chunk's format table (`FieldUsage`).
- **Options.** The keys cannot leave the table, because tiles are decoded with its shapes and are replaced at other times.
  Omitting every key that the selected samples lack would need no stored mark, but would change most rows of one sample.
- **Tests.** `access/format_column_reveals_withdrawn_call.py`, `test_format_has_only_keys_of_remaining_samples`.
- **Cost.** An erasure reads all fields of 2,048 samples, and sparse fields of all samples. It also rewrites the site chunks of
  batches without AC, unless they have only GT.
- **What remains.** A subset has the keys until the erasure (`known/subset_keeps_withdrawn_keys_until_erasure.py`), or until the
  next one if an earlier version erased the batch. A modified client can read the marked keys, like the stored widths.
