# S13: `rotate-root --finish` did not lock out a connected client

- **Found by** a model that tested the part `access`.
- **Symptom.** A reader who had never renewed kept scanning through one open client.
- **Cause.** The roots were checked only in the handshake.
- **Fix.** A connection records the root that verified it. Each second, a server closes those whose root is no longer in
  its valid `ca.crt`, those of servers too.
- **Test.** `test_finished_rotation_locks_out_open_client`.
- **Cost.** `--finish` closes every connection from before the rotation once, and its calls are retried.

**Regression tests.**

- `tests/python/test_process_events.py::test_finished_rotation_locks_out_open_client`
