# M2: A wide `view` exceeds its memory limit

- **Found by** the benchmark `bench/full_gene.py`.
- **How it shows.** 1.36 times a limit of 1G, and 4.5 times with 3 machines down.
- **Causes.**
  1. A tile that a sample-major chunk served held one or two compressed units of 4,096 sites, outside every budget.
  2. One parity decode held k + 1 times its ranges, whatever the budget.
  3. The stages divided the whole limit, although the program, the threads and the samples take a fixed amount.
  4. The buffer pool kept 64 MiB at any limit, and at exactly 1G `view` kept all freed memory: 1.32 times the limit, against 1.07 at 1023M.
- **Fix.** A tile reserves its units, or else reads them in parts with the Cells operator, which the client runs if a node
  declines. `ParityRead` works in parts. The fixed memory is subtracted first, and a stage gets a tenth, not an eighth.
  Retention follows the limit.
- **Tests.** The regression test below, and `test_wide_view_of_sample_major_chunks_and_parity` in `tests/python/test_memory_limit.py`.
- **Tried.** With an eighth per stage, the gene with 3 machines down still took 1.25 times the limit with 8 threads, and 1.33 with 32.
- **Measured,** on a machine with a load of 90 to 400, so only the client's user CPU time is compared. The store of
  `bench/full_gene.py --sites 10000` (500,000 samples, 20 GB) was read with `view -Ou --memory-limit 1G`, once each, without the
  benchmark's checks of the answers: 0.88 times the limit healthy (1.32 before), and with 3 machines down 1.08, or 1.15 with 32
  threads. The script takes 104 and 112 MiB at 128M.
- **The benchmark itself,** with all of its checks of the answers: `full_gene.py --sites 6500 --readers view-1g` on 8 cores of a loaded
  machine (500,000 samples, 24 machines, 13 GB, which was the disk space available). No check failed. The peaks at 1G were 810, 821 and
  833 MiB healthy, and 1,069, 1,080 and 1,076 with 3 machines down. After the fixes of M14 and M17, one run took 776 and 1,016.
  The full 42,000 sites (86 GB) have not been run since the fix.
- **Cost,** in CPU seconds before and after. The nodes' added CPU time was not measured.

  | Scan | Before | After |
  |---|---|---|
  | 60,000 samples, default limit, 3 alternating runs | 1.88–1.98 | 1.95–2.03 |
  | … with 3 of 12 machines down | 2.85–3.14 | 3.04–3.24 |
  | 60,000 samples at 128M, one run | 5.2 | 9.1 |
  | 500,000 samples at 1G, one run | 113 | 166 |

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_wide_scan_fits_limit`
