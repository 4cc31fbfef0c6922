# S16: FORMAT keeps keys that only the withdrawn sample had

Status: fixed.

- **Found by** the model that tested the part `access`.
- **How it showed.** `GT:PGT:PID` with only missing values marked the withdrawn sample's phased call: at first for good,
  and after the first fix in a sample subset until the erasure.
- **Cause.** The site chunk stores each record's FORMAT keys.
- **Fix.** A scan of all remaining samples omits such keys by its own cells (`omit_unused_fields`). For subsets, the erasure
  marks them in the format table (`FieldUsage`). Until then, a scan asks the nodes about each key that its selected samples
  lack (`FieldRedactor`), in up to 8 tiles at a time, until one has a value. It uses the grants of an ordinary plan, which hide
  withdrawn samples. Earlier erasures are repeated, as for S15.
- **A further withdrawal** during such a scan leaves it the remaining samples (H85). It finishes if one of them has each
  key in question. Otherwise its snapshot depends on cells that it may no longer read, and it fails.
- **A dataset** got the width of PL from the stored keys. Until the erasure, opening one therefore reads the cells of its
  Number=G keys; that was not timed.
- **Options.** The keys cannot leave the table, because tiles are decoded with its shapes and are replaced at other times.
  Omitting every key that the selected samples lack would need no stored mark, but would change most rows of one sample.
- **Tests.** `test_format_column_omits_withdrawn_keys`, `test_subset_omits_withdrawn_keys`,
  `tests/python/test_pending_erasure.py`.
- **Cost.** An erasure reads all fields of 2,048 samples, and sparse fields of all samples. It also rewrites the site chunks of
  batches without AC, unless they have only GT. Until the erasure, in 3 alternating runs on a loaded machine, one of 2,000
  samples at 20,000 sites took 0.05 to 0.06 s before the fix and 0.12 to 0.17 s after it. Nearly all samples of that batch and
  of S15's, with a limit of 64 MiB, took 9.4 to 13.1 s and 48 MiB before, and 12.5 to 13.9 s and 46 MiB after; with 3 of 7 machines
  down, 23.7 s and 71 MiB. Each output after the fix equaled that after the erasure.
- **Limit.** A modified client can read the stored keys. They are the table of each record's field widths, which 727122b already listed
  as remaining, and without which the remaining samples' tiles cannot be decoded.

**Regression tests.**

- `tests/cluster/test_queries_before_erasure.py::test_format_column_omits_withdrawn_keys`
- `tests/cluster/test_queries_before_erasure.py::test_subset_omits_withdrawn_keys`
