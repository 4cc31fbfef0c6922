# H161: after an overload, decoders waited for each other forever

Status: fixed.

- **Found by** a model that repeated `test_overloaded_servers_fail_no_scan[default]` for H160, several at once with 4 cores for each.
- **Symptom.** In 2 of 16 runs, 6 of the 80 queries went on waiting after the busy loops had ended. One node sent them only keepalives, and its threads were idle.
  They finished when a debugger stopped that node for a moment.
- **Cause.** A decoder delegates up to 4 MiB of pages to other nodes, or to itself if it is not the slot's first choice. Those requests counted towards its link's limit,
  which late responses lower to 2 MiB. Its reads of sources, for the pages that were delegated to it, then stayed unsent. An unsent read has no age, so nothing was hedged, and
  only a response raises the limit. The debugger made the node suspect, whose bytes do not count. No state of the stalled runs was captured: the cause was found by reading, and the test
  shows a stall with the same signs.
- **Fix.** Delegated pages do not count towards the limit, since `kMaxPendingPageCount` bounds them. They also share no request with a read of a source, which would wait for their decode.
- **Cost.** One more request to a node that is both a delegate and a source. Not timed.

Test, which timed out after 30 s in 3 of 3 runs without the fix:

- `DelegationTest.DelegatedPagesLeaveRoomForSourcesOnCongestedLink`
