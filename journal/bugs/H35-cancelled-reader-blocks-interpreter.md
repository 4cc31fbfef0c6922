# H35: Ctrl-C on an Arrow reader stops all Python threads

- **Found by** the model that tested the part `clients`.
- **How it shows.** On slow disks, no Python thread ran for about 60 s.
- **Cause.** `~BlockStream` joins its thread with the GIL held, and the stop does not reach
  `NodeCounter`'s pending groups.
- **Fix.** A stop of a count or of `calls` cancels their tile tasks (`ScopedCancellation`), and so does any error, such as a
  closed pipe. `~BlockStream` releases the GIL while it joins. Releasing the GIL alone was rejected, since the interrupted
  thread would still wait for a minute.
- **Test.** The regression test below.

**Regression tests.**

- `tests/python/test_process_events.py::test_cancelled_arrow_reader_releases_gil`
