# M2: A wide `view` exceeds its memory limit

Status: open.

- **Found by** the benchmark `bench/full_gene.py`.
- **How it shows.** 1.36 times a limit of 1G, and 4.5 times with 3 machines down.
- **Cause,** from reading the code. Not isolated. `BatchPrefetcher` reserves a window's planned size, whichever source then
  serves it.
- **Fix.** None has been tried.
- **Test.** The script of M2 in `tests/regression`, which is expected to fail.
