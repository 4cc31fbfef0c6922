# M32: Large sites among many small ones exceed the least limit

Status: fixed.

- **Found by** a model that reviewed the fix of M30.
- **Symptom.** Each of 80 batches has 200 sites with 20,000 bytes of INFO, and 20,000 without. `view` of the former accepts 64M and takes
  162 to 166 MiB. Without the other sites it names 276M.
- **Cause.** `estimate_stored_site_size` divides a site chunk's bytes by all of its sites.
- **Fix.** If the largest possible pages, about 3 MiB per batch, could exceed a given limit, the check first runs the scan's search of
  every selected site group. It counts each batch's largest page where that exceeds the estimate from the mean.
- **Cost.** Such a query searches, or reads the site indexes, twice. The default limit is not checked.
- **Limits.** A dataset's chunk still uses the means, so that it accepts the limit that its dataset did
  ([D67](D67-dataset-chunk-refuses-accepted-limit.md)). A page counts whole, even if few of its sites are selected.
- **Options.** Assuming that the selected sites hold all of the chunk's bytes refuses ordinary queries of small regions in many batches.
  Fetching a page in slices of rows would lower the least limit instead, but a page can mix sizes too.
- **Test.** `test_uneven_site_sizes_fit_limit`.

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_uneven_site_sizes_fit_limit`
