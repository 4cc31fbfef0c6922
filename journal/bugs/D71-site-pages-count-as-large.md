# D71: Every site page counts as large

Status: fixed.

- **Found by** a model that counted the cell frames of `--non-reference`: each was decoded 3 times.
- **Symptom.** A library's second scan of a contig read all its site pages again, although the cache had room. A genome took 1.2 times
  the client's user time, and `--non-reference` 1.6 times. No answer was wrong.
- **Cause.** Since 713c0dd, the initializer of a page's decode omitted its last member, the size above which a page is decoded in
  parts, which was therefore 0. Such a page is never cached or left to the block's worker, and ends a slab.
- **Fix.** It is `BatchLimits::max_page_size_bytes`. The further pages that one slab needs share that size, by their sites. Otherwise
  a BED file over annotated sites could hold a hundred pages of each batch, which the value 0 had prevented.
- **Test.** `test_second_scan_takes_its_site_pages_from_the_cache` in `tests/python/test_client.py`.
