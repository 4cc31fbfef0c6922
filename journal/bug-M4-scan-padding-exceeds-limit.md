# M4: Python's `scan` exceeds its memory limit

Status: open.

- **Found by** the model that tested the part `clients`.
- **How it shows.** 8 to 9 times the limit when a few sites have many alleles.
- **Cause,** from reading the code. A block's reservation is its stored size, while `scan_arrays` widens and pads it, and
  `BlockStream` queues 4 more.
- **Fix.** None has been tried.
- **Test.** The script of M4 in `tests/regression`, which is expected to fail.
