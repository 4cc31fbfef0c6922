# S22: A tile that a node had decoded outlived a complete erasure

- **Found by** a model that tested the part `administration`.
- **Symptom.** `erasure.is_complete` was true while a node had the former tile in an open spill file.
- **Cause.** No deletion reached `ReconstructionService`, which freed its caches only when idle after 60 s.
- **Fix.** The decoded pages, the recovered chunk and its spill files are one object, which `clear_cache` drops without
  failing a read. Before the leader records the deletion of an erased stripe's former chunks, it sends
  `DiscardDecodedChunksRequest` to all nodes of that stripe's primaries, which are its decoders. The deletion of an
  attempt clears the cache too.
- **Test.** `test_sample_erasure_evicts_decoded_tile`.
- **A gap of that fix.** It missed a decoder that did not answer within 2 s, or whose own chunk had moved since it decoded.
  The script's `--drain` showed the second case. An erasure is complete only once every node has reported its inventory, so that
  request now carries the revision of the latest withdrawal or rewrite, and a node clears its cache when that changes.
- **Cost.** One more call to each node of an erased stripe. A degraded read on those nodes decodes again.
- **Options.** Restarting the decoder would fail unrelated reads on all of a stripe's nodes at once. Not built.
- **Review.** Another model found that after `withdraw --batch`, a decoder that had lost its own chunks got no deletion
  (`test_batch_erasure_evicts_decoded_tile`). A node now also clears the cache when it learns of a withdrawal.

**Regression tests.**

- `tests/fault/test_erasure_completeness.py::test_sample_erasure_evicts_decoded_tile`
- `tests/fault/test_erasure_completeness.py::test_batch_erasure_evicts_decoded_tile`
