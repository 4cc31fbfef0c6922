# M12: a filtered `read` or Dask chunk keeps the rejected rows

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** 407 MiB at a limit of 64M, for a result of 4 MB.
- **Cause.** `read_arrays` kept every block that had a returned row.
- **Fix.** A block that returns less than half of its rows is replaced by a copy of their cells. For a few samples the threshold is
  lower, because a copy has an overhead.
- **Tests.** The regression test below, and `test_read_releases_rejected_rows` in `tests/python/test_memory_limit.py`.
- **Cost.** One more copy of the returned cells.

**Regression tests.**

- `tests/python/test_dataset_memory.py::test_filtered_chunk_releases_rejected_rows`
