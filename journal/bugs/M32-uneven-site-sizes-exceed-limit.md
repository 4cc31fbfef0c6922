# M32: Large sites among many small ones exceed the least limit

Status: open.

- **Found by** a model that reviewed the fix of M30.
- **Symptom.** Each of 80 batches has 200 sites with 20,000 bytes of INFO, and 20,000 without. `view` of the former accepts 64M and takes
  162 to 166 MiB. Without the other sites it names 276M.
- **Cause.** `estimate_stored_site_size` divides a site chunk's bytes by all of its sites.
- **Avoidance.** Add 3 MiB per selected batch to the limit, which is about the most that the estimate counts for a batch's sites.
- **Options,** neither implemented:
  - Assuming that the selected sites hold all of the chunk's bytes refuses ordinary queries of small regions in many batches.
  - The pages' exact sizes are in the site chunks' indexes, which the plan does not read. The check would need a read per batch first,
    and a page can mix sizes too.
- **Test.** `test_uneven_site_sizes_fit_limit`.

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_uneven_site_sizes_fit_limit`
