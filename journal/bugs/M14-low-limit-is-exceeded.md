# M14: A low memory limit is exceeded instead of refused

Status: fixed.

- **Found by** a model that measured each consumer at low limits.
- **Symptom.** Peaks in MiB, one run each, with 32 threads:

  | Query | 32M | 128M | 256M |
  |---|---|---|---|
  | `view -Ou`, 500,000 samples, 100 sites | over 301 | 362 | 383 |
  | … as PGEN | 176 | 184 | 179 |
  | … `calls` | 159 | 187 | 212 |
  | `view -Ou --layout sample`, 2,000 samples | 107 | 211 | 300 |

  Ingest refuses less than 256M, and at that limit took 106, 92 and 210 MiB for 20,000, 100,000 and 500,000 samples.
- **Causes.** The memory per sample and per thread did not follow the limit, nor did a command's index cache of 256 MiB.
- **Fix.** `check_memory_limit` estimates the first from the plan, below all interfaces, and names the least limit. A command runs one
  thread per 32M, and its index cache gets 1/32.
- **Test.** `test_low_limit_holds_or_is_refused`.
- **Measured** at the named limits, with 500,000 samples, 3 to 6,500 sites, and 6 forms of `view`, `calls` and `count`: 29 of 30 runs took at
  most 1.23 times the limit; one of those was stopped after 150 s. One `calls` took 1.26, and its constant was raised. With 3 machines down,
  `count` took 1.18, `view` 1.27, `calls` 1.28 and PGEN 1.33, after the fix of [M19](M19-degraded-genotype-scan-exceeds-limit.md). Python's arrays are [M18](M18-wide-python-scan-exceeds-limit.md).
- **Tried.** A constant per sample, fitted at 100 sites: 200 sites took 1.7 times the limit that it named, and 3 sites half of it.
- **Cost.** Fewer threads below 32M for each. The estimate is a fit, so it refuses some limits that would just have held.
- **Limits.** A query whose estimate is at most 64M accepts any limit, although a process takes 30 to 80 MiB: earlier releases accept
  limits such as 128K, and fault tests use them to keep a scan running. A library's thread pool and caches have their own settings.
- **Failed machines.** The estimate per sample has since grown by a fifth. With 150,000 samples and 3 of 9 machines down, PGEN then took 117 MiB at 130M
  and `calls` 144 at 135M, but `view` of 5 fields 258 to 302 at 196M. So its fields count more: it took 282 (`-Ou`) and 318 (`-Oz`, stopped after 22 s) at 260M,
  and now needs 271M. These are single runs by hand; no script shows this case.

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_low_limit_holds_or_is_refused`
