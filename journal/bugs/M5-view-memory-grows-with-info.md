# M5: `view` exceeds its memory limit on annotated sites

- **Found by** the model that tested the part `review`.
- **How it shows.** 1,440 to 1,856 MiB at a limit of 256M, with 8 KB of CSQ per site.
- **Cause.** `estimate_site_size` assumed 192 bytes for any site, and pages were decoded ahead by their count.
- **Fix.** `StoredPage::measure_page` takes a page's decoded size from its templates and codes. Rows are sized by it. A page
  above its share is neither deferred, cached nor kept by the locator, and is decoded in parts. The compressed size would not do,
  since the script's annotations compress to almost nothing.
- **Tests.** The regression test below, and `test_view_of_several_batches_whose_later_sites_are_annotated` in `tests/python/test_memory_limit.py`.
- **Cost.** A page's checksums and templates are read twice, and a page of site format 1 is decoded twice.
- **Limit.** Parts are cut by the mean size of a page's sites, and each decompresses the text of the whole page.
- **Measured.** The script takes 141 MiB. At the default limit, `view -Ou` of one sample and 2 million sites took 0.20–0.23 CPU
  seconds before and 0.22–0.27 after (5 alternating runs).

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_large_info_fits_limit`
