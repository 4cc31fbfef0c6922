# M43: a PGEN export exceeds its limit after a failed read of a sparse chunk

Status: fixed.

- **Found by** a model that tried the stated costs of [packed-pgen.md](../packed-pgen.md) and [M19](M19-degraded-genotype-scan-exceeds-limit.md).
- **Symptom.** With corrupt pages in the sparse chunks, a masked PGEN of 40,000 samples took 145 MiB at 64M. For 60,000 samples with 3 of 9 machines
  down too, it took 187 MiB at the named 107M, and one without a mask 168 at 72M.
- **Causes.** A window was sized for an eighth of the tiles' bytes at any limit, and the tiles replaced a failed read of 1,024 sites or more at once.
  A tile that then changed to its sample-major chunk had not measured its units, which arrive in a page per sample.
- **Fix.** A window exceeds the prefetch only as far as the limit has room, and each window replaces its own part of a failed read. A tile that has not
  read a sample-major index assumes a page per sample, and leaves the unit to its node if that does not fit. The least limit of a masked PGEN
  includes three windows; with one, the first export took up to 1.12 times that limit. At the same limits, the last two exports took 118 and 63 MiB.
- **Tried.** The first two changes alone: 160 to 187 MiB, and 168.
- **Cost.** Smaller windows under a low limit, and more decoding on the nodes after a failure.

**Regression test,** with `grow_sparse_fallback`:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
