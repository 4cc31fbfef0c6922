# D9: Python cannot select or withdraw a sample with a Latin-1 name

Status: open.

- **Found by** the model that tested the part `clients`.
- **How it shows.** `read` and `withdraw` raise `TypeError`, and `calls` raises `ArrowInvalid`.
- **Cause,** from reading the code. Results are decoded with `surrogateescape`, but arguments pass through nanobind's strict
  conversion.
- **Fix.** None has been tried.
- **Test.** The script of D9 in `tests/regression`, which is expected to fail.
