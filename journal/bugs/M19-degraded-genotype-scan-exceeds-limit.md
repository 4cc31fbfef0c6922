# M19: GT of many samples exceeds the memory limit while machines are down

Status: fixed.

- **Found by** the model that measured the limits which M14's fix names.
- **Symptom.** With 3 of 24 machines down, a PGEN of 500,000 samples took 815 MiB at 304M, and 1,053 at 600M.
- **Cause.** A sample-major unit was sized by its selected fields. But one sample's GT, about 75 bytes, arrives in a page of its own.
- **Fix.** A tile whose sample-major index has been read measures its first unit in pages. The same exports take 405 and 468 MiB, and are identical.
- **Test.** `test_degraded_genotype_scan_fits_limit`.
- **Tried.** Measuring the ranges without their pages gained nothing: 874 MiB.
- **Cost.** At a low limit the nodes decode more of those units. At 30G, 3 alternating runs took 1.71–3.04 s before and 1.43–2.47 s after.
- **Remainder.** A tile that changed to a sample-major source within a site group kept the estimate until [M43](M43-failed-sparse-read-exceeds-limit.md).

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_degraded_genotype_scan_fits_limit`
