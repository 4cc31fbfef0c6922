# M15: A short region of annotated batches exceeds the memory limit

Status: fixed.

- **Found by** a model that tested the part `consumers`.
- **Symptom.** `view` of 3,000 sites with 9 KB of INFO each, in 25 batches, took 697 MiB at 128M.
- **Cause.** A node's site search returns up to 8,192 sites, which the client decoded at once, whatever their size. M5's fix missed that path.
- **Fix.** The client measures them first. Those past a page's share of the limit are read again, and decoded in parts: 119 MiB.
- **Test.** `test_region_of_annotated_batches_fits_limit`.
- **Cost.** One more round trip for such sites.

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_region_of_annotated_batches_fits_limit`
