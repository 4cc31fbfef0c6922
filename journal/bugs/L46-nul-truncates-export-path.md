# L46: a NUL in the path of `export` overwrote another file

Status: fixed.

- **Found by** a model that tried odd arguments on the destructive calls.
- **Cause.** The system calls end a path at its first NUL, and Python's own check is in `open`, which the native code does not use.
- **Fix.** Every path argument of the Python package refuses a NUL.
- **Test.** `test_export_refuses_a_path_with_nul`.
