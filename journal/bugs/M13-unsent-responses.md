# M13: Unsent responses take any amount of a server's memory

Status: fixed.

- **Found by** a model, from the limit that S5's entry stated.
- **Symptom.** Two connections that received nothing made a coordinator grow by 3,146 MiB.
- **Cause.** A server stops reading a connection at 32 MiB of unsent bytes, but may by then have accepted 1,024 calls. Connections
  shared no bound.
- **Fix.** `ResponseBudget`: the responses to users' reads share 512 MiB until they are sent. Past that, a user who holds 4 MiB gets
  `kBusy`, and connections that have accepted nothing for 5 s are closed. The same script then takes about 1,000 MiB, with the handlers' memory.
- **Test.** `test_unsent_responses_are_bounded`.
- **Cost.** Two locks for each response of 16 KiB or more. A refused response has been computed in vain. Neither was timed.
- **Limit.** Writes' responses, and those to servers, are not charged. The bytes that a node is still reading are bounded per connection.
- **Options.** Refusals alone would let paused clients keep their user's other jobs waiting for good.

**Regression tests.**

- `tests/cluster/test_server_memory.py::test_unsent_responses_are_bounded`
