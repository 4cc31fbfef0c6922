# M10: long structural variants keep their decoded slabs

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** 366 MiB at a limit of 64M, and more for a longer scan.
- **Cause.** An open row of `RowQueue` shared its whole slab, site page and compressed window until its END.
- **Fix.** Once the slab is decoded and has left the queue, the row gets a copy of its own site and cells.
- **Tests.** The regression test below, which now takes 39 MiB, and `test_split_view_of_long_variants` in `tests/python/test_memory_limit.py`.
- **Cost.** One copy of each row that outlives its slab, on the control thread.

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_long_variants_release_decoded_rows`
