# M24: A query of many batches exceeds a limit that it accepts

Status: fixed.

- **Found by** the model that fixed M20, from the exemption of "2 MiB of site columns per batch" in `docs/reference/memory.md`.
- **Symptom.** At 64M, `view` took 104 MiB for 100 plain batches of 10 samples, and 224 for 60 batches with 10 KB of INFO per site.
- **Causes.** A batch's share for a decoded site page was never under 1 MiB, and the least limit had no term for batches.
- **Fix.** That minimum falls, as far as 64 KiB, so that all batches together take a twelfth of the limit. The estimate counts the rest,
  from the selected sites and the site chunks' sizes. Limits and peaks in MiB, one run each:

  | Batches | Sites each | Query | Least limit | Peak |
  |---|---|---|---|---|
  | 100 plain | 13,000 | `view`; `-Oz`; `count` | 149; 149; 145 | 171; 170; 129 |
  | 60, INFO that compresses to almost nothing | 800 | `view` | 64 | 58 |
  | 300 of the same | 100; 20 | `view` | 80; 72 | 87; 78 |

- **Tried.** A minimum of 256 KiB: the 60 batches took 93 MiB at 64M. No fixed term per batch: the 300 took 92 MiB at 64M.
- **Correction.** The first version added all site columns to constants that were fitted to whole peaks, site columns included. It refused
  the 128M of M2's test (131M), which a full test run showed. The fixed 32 MiB now include the first 4 MiB.
- **Tests.** `test_view_of_many_annotated_batches` and `test_view_of_many_batches_holds_the_least_limit_that_it_names` in
  `tests/python/test_memory_limit.py`.
- **Cost.** Below 12M per batch, annotated pages are decoded in more parts: the 60 batches take 13 s at 64M instead of 3. A long query of
  about 28 batches or more refuses the lowest limits.
- **Limit.** The estimate is a fit, since the plan has no decoded sizes. It has been measured up to 300 batches.
