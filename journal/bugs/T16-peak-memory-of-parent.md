# T16: a memory test measured its own worker

Status: fixed.

- **Found by** a model that ran `make test` on an idle machine.
- **Symptom.** `test_line_that_expands_beyond_the_memory_limit_is_not_parsed` reported 1.7 GB for an ingest that had used 0.02 s of CPU time.
- **Cause.** At `exec`, Linux adds the peak of the former address space to `ru_maxrss`. That was the pytest worker's, so the result depended on its earlier tests.
- **Fix.** The test starts the ingest through `time`. Its limit is unchanged.
- **The other uses.** Every other cluster test that reads `ru_maxrss` has `own_process` or a small parent, so no earlier test affects it.
  `test_filtered_chunk_releases_rejected_rows` subtracted an inherited peak, which could hide growth, and now reads `VmHWM`. The servers'
  `fidelis_peak_resident_memory_bytes` and `peak_memory_bytes` included the peak of whatever started them, and now read `VmHWM` too.
  `bench/ingest_runs.py` can overstate a peak below that of the benchmark's own interpreter, and is unchanged.

**Regression test.**

- `tests/cluster/test_formats.py::test_line_that_expands_beyond_the_memory_limit_is_not_parsed`
