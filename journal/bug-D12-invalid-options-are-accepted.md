# D12: Invalid server options are accepted

Status: open.

- **Found by** the model that tested the part `operations`.
- **How it shows.** `metrics_address=127.0.0.1:99999` is written to all files, and the next start fails.
- **Cause,** from reading the code. Loading a configuration does not parse its addresses.
- **Fix.** None has been tried.
- **Test.** The script of D12 in `tests/regression`, which is expected to fail.
