# H35: Ctrl-C on an Arrow reader stops all Python threads

Status: open.

- **Found by** the model that tested the part `clients`.
- **How it shows.** On slow disks, no Python thread ran for about 60 s.
- **Cause,** from reading the code. `~BlockStream` joins its thread with the GIL held, and the stop does not reach
  `NodeCounter`'s pending groups.
- **Fix.** None has been tried.
- **Test.** The script of H35 in `tests/regression`, which is expected to fail.
