# M20: A region of batches with varied annotations exceeds the memory limit

Status: fixed.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** `view` of 7,700 sites in 25 batches, with 1 KB of compressed INFO each, took 567 MiB at 192M. Longer regions took 292 to 308.
- **Cause.** M15's fix bounds only the decoded sites. Three reads of compressed ones were bounded by counts: a node's search returned up
  to 8,192 sites, the client read up to 32 edge pages with all their columns, and a window requested all pages of its 4,096 sites.
- **Fix.** The search takes `max_returned_bytes`, past which it returns only the rows' indexes. The node finds the same rows either way.
  Edge pages are read whole only if they fit the batch's share, and `SitePageQueue` requests pages as far as they fit: 146 and 150 MiB.
- **Tests.** `test_region_of_varied_annotations_fits_limit`, `test_view_of_batches_whose_annotations_do_not_compress` in
  `tests/python/test_memory_limit.py`, and `ReturnsOnlyTheRangesOfSitesPastTheByteLimit`.
- **Cost.** A round trip per page where a batch's share holds only one. A new optional field, which older nodes ignore.

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_region_of_varied_annotations_fits_limit`
