# H31: Parts that start together fail from contention

Status: open.

- **Found by** the model that tested the part `catalog`.
- **How it shows.** 66 to 91 of 400 parts failed with "the catalog has changed". It depends on the load.
- **Cause,** from reading the code. Their transactions retry on the attempt's allocation and on `head`, without a queue. The
  fix of W21 added one write for each part.
- **Fix.** One draft was dropped as unproven: in 4 runs the bug showed neither with it nor without it.
- **Test.** The script of H31 in `tests/regression`, which is expected to fail.
