# M7: `ingest` takes 0.9 GiB at a limit of 256M with large site columns

**Found by** a model that tested part `review`. A million sites had 400 incompressible bytes of INFO each.

**Cause.** Only the size of the cells ended a site group, and its site chunk is built in memory.

**Fix.** A group also ends when its decoded sites fill half of a segment's memory. The peak was 158 MiB in one run.
The encoded size would be more exact, but other threads compute it, so the cut would depend on their timing.

**Tests.** `test_site_columns_fit_memory_limit`.

**Cost.** A batch of few samples or long annotations gets shorter site groups at a low limit.

**Regression tests.**

- `tests/cluster/test_ingest_limits.py::test_site_columns_fit_memory_limit`
