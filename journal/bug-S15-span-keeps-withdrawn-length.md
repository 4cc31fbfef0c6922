# S15: A withdrawn sample's FORMAT/LEN survives as the record's span

Status: open.

- **Found by** the model that tested the part `access`.
- **How it shows.** With LEN 4321 withdrawn and LEN 20 remaining, `variant_length` is 4321 after the erasure.
- **Cause,** from reading the code. The site chunk stores the span of the greatest LEN, and the erasure rewrites only INFO.
- **Fix.** None has been tried.
- **Test.** The script of S15 in `tests/regression`, which is expected to fail.
