# M30: Numeric INFO keys and long alleles of many batches exceed the least limit

Status: fixed.

- **Found by** a model that reviewed the fix of M28. The model that fixed it found the case of alleles.
- **Symptom.** Least limits and peaks in MiB for 80 batches of 2,000 sites, one run each:

  | Each site has | Query | Before: limit, peak | After: limit, peak |
  |---|---|---|---|
  | An INFO key of 300 floats | `view --info=KEY` | 85, 187 | 237, 231 |
  | An insertion of 3,000 bases | `count` | 85, 127 | 252, 211 |
  | The same | `view --no-info` | 85, 127 | 252, 181 |

- **Cause.** The estimate counted the stored site bytes only for all of INFO or a String key. Any column can hold nearly all of them.
- **Fix.** It counts them for every query.
- **Rejected.** A bound from each key's Number and Type: ingest accepts any vector length, and keys share stored columns. The columns' exact
  sizes are in the site chunks' indexes, which the plan does not read.
- **Tests.** `test_numeric_info_key_fits_limit` and `test_long_alleles_fit_limit`.
- **Cost.** A query that leaves out a large column has the least limit of one that reads it: at most 3.1 MiB per batch instead of 1.1. The
  default limit is never refused, and an accepted scan runs as before.

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_long_alleles_fit_limit`
- `tests/cluster/test_site_memory.py::test_numeric_info_key_fits_limit`
