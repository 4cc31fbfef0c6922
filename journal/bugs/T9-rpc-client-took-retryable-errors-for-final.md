# T9: The tests' RPC client took retryable errors for final

Status: fixed.

- **Found by** a model that compared `tests/harness/rpc.py` with docs/internals/format/wire.md.
- **Symptom.** A raw call to a coordinator failed its test with "the catalog has no quorum" if 4 other voters were silent for 250 ms.
  `test_grants.py` makes such calls under both sanitizers.
- **Cause.** The protocol expects a retry after `kUnavailable`, `kTimeout` and `kBusy`. The client also took a delay frame for
  the reply, and assumed that a frame's header is within one TLS record.
- **Fix.** `fetch_final_response()` repeats the request with its ID. A success and a refusal stay final, so a stale answer still fails its test.
  Tests of a node's access lease, and those that expect `kBusy`, do not retry.
- **Test.** `test_client_of_the_documented_protocol_retries_while_votes_are_late` failed in 3 of 3 runs without the retry, and passed in 4 of 4 with it.
