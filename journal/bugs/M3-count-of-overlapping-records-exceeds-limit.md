# M3: `count` of overlapping records exceeds its memory limit

- **Found by** the model that tested the part `answers`.
- **How it shows.** 2.5 GiB at a limit of 128M.
- **Cause.** `choose_group_row_count` ignored the derivations that `AlleleGroup` keeps for each row and batch, the rows' sources,
  and the blocks that they keep alive.
- **Fix.** A pending group ends when its rows and blocks reach a 64th of the limit. `AlleleGroup` measures its queries as it
  builds them, counts whenever they reach that size, and then keeps only the counts of its rows.
- **Tests.** The regression test below, whose peak fell from 1,386 to 72 MiB, and `test_count_of_many_gvcfs` in `tests/python/test_memory_limit.py`.
- **Cost.** More and shorter tasks at a low limit.
- **Limit.** The cells that the client fetches for derivations across site groups are bounded by `kMaxEvidenceCellCount`, not by the limit.
- **Measured.** At the default limit, `count` of 2 million sites took 2.28–2.59 CPU seconds before and 2.26–2.68 after (5 alternating runs).

**Regression tests.**

- `tests/cluster/test_count_memory.py::test_overlapping_records_fit_limit`
