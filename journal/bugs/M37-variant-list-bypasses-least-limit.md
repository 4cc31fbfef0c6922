# M37: a list of positions bypasses the least limit

Status: fixed.

- **Found by** a model that tested the part `stress`.
- **Symptom.** `view --variants-file` or `-R` of 150,000 samples took 148 MiB at 64M, while the same rows without the list were refused below 263M.
- **Cause.** The estimate assumed evenly spaced sites, so a list of positions, or a gene of an exome, counted as about one site.
- **Fix.** It first takes all sites of the overlapped spans as a bound. If that exceeds the limit, the query counts its selected sites in the
  site indexes. The list then needs 263M too, and took 188 MiB with 3 of 9 machines down.
- **Cost.** One more search of each selected site group, for a query whose explicit limit is below that of a long scan.

**Regression test,** with `grow_listed_positions`:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
