# S16: FORMAT keeps keys that only the withdrawn sample had

Status: open.

- **Found by** the model that tested the part `access`.
- **How it shows.** After the erasure, `GT:PGT:PID` with only missing values marks the withdrawn sample's phased call.
- **Cause,** from reading the code. `find_narrowest_shape` never narrows below one value, and the erasure keeps each record's
  format.
- **Fix.** None has been tried.
- **Test.** The script of S16 in `tests/regression`, which is expected to fail.
