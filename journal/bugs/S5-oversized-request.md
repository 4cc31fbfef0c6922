# S5: One request of a reader could end a coordinator

- **Found by** a model that tested the part `access`.
- **Symptom.** A request that repeats an empty element took 70 to 90 times its size.
- **Cause.** Only the serialized size was bounded. Element counts were checked after parsing, or never.
- **Fix.** `estimate_parsed_size` walks the serialized request with its descriptor. It includes unknown fields, and the
  grants and derivations that handlers parse later. Users' requests over 2 MiB share 512 MiB on each server until they
  are answered, also when they are relayed.
- **Tests.** `test_oversized_request_is_refused`, `test_request_is_refused_by_its_parsed_size`, and
  `ParsedSize.*`, which compares the estimate with protobuf's own measure.
- **What handlers derive,** fixed later. A repeated gene name or stripe index multiplied the response; the first now counts
  once and the second is refused. The audit's JSON of large requests shares 512 MiB, and one above that runs alone
  (`test_repeated_elements_do_not_multiply_a_response`, `test_audit_of_concurrent_large_requests_takes_bounded_memory`).
- **Limit.** A response is bounded by the catalog's content, and [M13](M13-unsent-responses.md) bounds their sum.
  Received bytes are bounded for each connection, not for each user.
- **Cost.** One more pass over a user's request of 8 KiB or more, on an I/O thread.
- **Options.** A smaller frame limit would refuse large manifests, and a count limit for each field would miss the next
  field. Neither was built.
- **A bug in the first version.** A map entry has no generated prototype, so a large `FinishPartRequest` crashed each
  coordinator. The model that fixed H32 found and fixed that. `ParsedSize.IncludesMapEntries` covers it.

**Regression tests.**

- `tests/cluster/test_server_memory.py::test_oversized_request_is_refused`
