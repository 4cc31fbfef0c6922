# M4: Python's `scan` exceeds its memory limit

- **Found by** the model that tested the part `clients`.
- **How it shows.** 8 to 9 times the limit when a few sites have many alleles.
- **Cause.** A block's reservation is its stored size, while `scan_arrays` widens and pads it, and `BlockStream` queues 4 more.
- **Fix.** A worker converts a block only if the measured arrays fit a 32nd of the limit and a budget of an eighth. Any other
  block waits unconverted, and the consuming thread halves it by position until its parts fit.
- **Tests.** The regression test below, and `test_scan_of_padded_arrays` in `tests/python/test_memory_limit.py`.
- **Cost.** Such blocks are converted on one thread, and measured once for each halving.

**Regression tests.**

- `tests/python/test_dataset_memory.py::test_scan_padding_fits_limit`
