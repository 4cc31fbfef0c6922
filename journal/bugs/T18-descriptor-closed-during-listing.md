# T18: a test failed if a descriptor closed during its listing

Status: fixed.

- **Found by** CI, which refused e9776e7b for this test alone: `FileNotFoundError` for `/proc/PID/fd/4` in `test_interrupt_ends_the_scans_of_a_call`.
- **Cause.** The test waits until the client's threads have closed their sockets, and listed those with `os.path.realpath`. That function ignores a missing file at its `lstat`, but not at the `readlink` after it.
- **Fix.** `list_open_paths` reads each link once, and omits a descriptor that is closed by then. W51's control had the same mistake, and `has_socket` took a closed descriptor for a process without any socket. Both call it too.
  No assertion changed.
- **Measured.** Beside a thread that opens and closes sockets, 48 of 5,000 listings failed before, and none after. Neither missed a socket that stayed open.

**Test.**

- `tests/python/test_call_threads.py::test_interrupt_ends_the_scans_of_a_call`
