# M1: `count` with 1,024 groups takes a node to over 4 GB

Status: open.

- **Found by** the model that tested the part `answers`.
- **How it shows.** A node takes over twice its documented memory.
- **Cause,** from reading the code. `choose_group_row_count` sizes tasks by the client's limit alone.
- **Fix.** None has been tried.
- **Test.** The script of M1 in `tests/regression`, which is expected to fail.
