# W56: A node accepted an ingester's content for a committed chunk that it had lost

- **Found by** a model that tested the part `core`.
- **Symptom.** After one `WriteChunkRequest`, `view -s` returned another sample's cells.
- **Cause.** The node compared the content only with the caller's own stripe record, and nothing tied a write to an open
  attempt.
- **Fix.** `PlaceStripeResponse` has a grant that holds the placed record and is bound to the caller's key. A node
  accepts a user's write only for a primary that the grant places on it, with that generation and that record. A
  coordinator places no stripe of a committed attempt, and none that is recorded.
- **Tests.** `test_lost_chunk_refuses_other_content`, and
  `StorageNodeTest.UserWritesOnlyWhatItsGrantPlaces`. The node tests' ingester now has a grant, and
  `InvalidRequestsAreRefused` sends its malformed writes as a server, so that they still reach the same checks.
- **A superseded placement.** A modified ingester could still place one stripe with two contents, and so keep a grant for
  content that it did not record. `test_stripe_is_placed_with_one_content` showed both grants and the record; it does not
  repeat the write. The first placement now stores the content's digest in etcd, and later placements and the record must match
  it. That digest is XXH3-128, like those of chunks, so it does not resist a constructed collision.
- **Cost.** Each part of a write carries the stripe's record and costs one HMAC. A placement synchronizes the catalog's
  cache once more, and a stripe takes two etcd writes instead of one. An ingest of 600 one-sample tiles, with equal
  answers in alternating runs on a busy host, took 4.59, 4.14 and 5.47 s before, and 4.80, 6.23 and 6.11 s after.
- **Options.** A node could ask a coordinator at each write. That needs no digest in etcd, but adds a coordinator call for each
  chunk. Not built.

**Regression tests.**

- `tests/cluster/test_node_authorization.py::test_lost_chunk_refuses_other_content`
- `tests/cluster/test_node_authorization.py::test_stripe_is_placed_with_one_content`
