# M9: `freeze list` takes a coordinator to 5 GB

Status: open.

- **Found by** the model that tested the part `stress`.
- **How it shows.** With 3,366 contigs, 1,825 freezes and 5 overlapping listings.
- **Cause,** from reading the code. `list_freezes` builds and caches every freeze's batch set, with its contigs, for each
  index version.
- **Fix.** None has been tried.
- **Test.** The script of M9 in `tests/regression`, which is expected to fail.
