# W56: A node accepted an ingester's content for a committed chunk that it had lost

- **Found by** a model that tested the part `core`.
- **Symptom.** After one `WriteChunkRequest`, `view -s` returned another sample's cells.
- **Cause.** The node compared the content only with the caller's own stripe record, and nothing tied a write to an open
  attempt.
- **Fix.** `PlaceStripeResponse` has a grant that holds the placed record and is bound to the caller's key. A node
  accepts a user's write only for a primary that the grant places on it, with that generation and that record. A
  coordinator places no stripe of a committed attempt, and none that is recorded.
- **Tests.** `core/node_accepts_other_content_for_lost_chunk.py`, and
  `StorageNodeTest.UserWritesOnlyWhatItsGrantPlaces`. The node tests' ingester now has a grant, and
  `InvalidRequestsAreRefused` sends its malformed writes as a server, so that they still reach the same checks.
- **Limit.** A modified ingester can place one stripe with two contents while its batch is open, and write the second
  for up to 60 minutes on a node that has lost the first. docs/security.md lists that.
- **Cost.** Each part of a write carries the stripe's record and costs one HMAC. A placement synchronizes the catalog's
  cache once more.
- **Options.** A node could ask a coordinator at each write. That closes the limit, but adds a coordinator call for each
  chunk. Not built.
