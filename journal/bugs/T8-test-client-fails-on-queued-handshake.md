# T8: The tests' RPC client failed on a queued handshake

Status: fixed.

- **Found by** CI, in `test_concurrent_changes_share_announcements_and_hold_on_return` under TSan: `WRONG_VERSION_NUMBER`.
- **Cause.** A server sends the byte `00` while a handshake has been queued for 10 ms (docs/internals/format/wire.md). The C++ client
  consumes it, but `tests/harness/rpc.py` passed it to OpenSSL. Every test with that client could fail on a slow machine.
- **Fix.** `begin_handshake()` consumes those bytes. No other test opens a TLS connection to a node or a coordinator.
- **Test.** `test_client_of_the_documented_protocol_completes_queued_handshakes` failed in 3 of 3 runs without the fix, and passed in 3 of 3 with it.
