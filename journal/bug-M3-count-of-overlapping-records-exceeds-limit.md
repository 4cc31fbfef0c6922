# M3: `count` of overlapping records exceeds its memory limit

Status: open.

- **Found by** the model that tested the part `answers`.
- **How it shows.** 2.5 GiB at a limit of 128M.
- **Cause,** from reading the code. `choose_group_row_count` ignores the derivations that `AlleleGroup` keeps for each row
  and batch.
- **Fix.** None has been tried.
- **Test.** The script of M3 in `tests/regression`, which is expected to fail.
