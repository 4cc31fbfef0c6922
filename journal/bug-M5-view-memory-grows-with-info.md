# M5: `view` exceeds its memory limit on annotated sites

Status: open.

- **Found by** the model that tested the part `review`.
- **How it shows.** 1,440 to 1,856 MiB at a limit of 256M, with 8 KB of CSQ per site.
- **Cause,** from reading the code. `estimate_site_size` assumes 192 bytes for any site.
- **Fix.** None has been tried.
- **Test.** The script of M5 in `tests/regression`, which is expected to fail.
