# T17: a test's disk was not blocked yet

Status: fixed.

- **Found by** CI: `ChunkReaderTest.SharedAndMergedReadsDoNotDelayTheirUsersNextRequests` failed once under ASan, with the order "or". It then passed about 3,900 repeats.
- **Cause.** `block_disk()` only submitted its request. While an earlier request still counted as active, a scan's read could overtake it, and ran before the read that was to share it.
  With an earlier request of 3 ms and a pause between the two reads, the test failed that way in 40 of 40 runs. That the set-up's write was that request in CI is inferred.
- **Fix.** `block_disk()` waits until its request runs. The same 40 runs passed. No assertion changed, and no tester has compared the change.
- **A wrong guess.** A late worker thread: requests are admitted when they are submitted, and the pause alone failed none of 480 runs.

**Test.** `ChunkReaderTest.SharedAndMergedReadsDoNotDelayTheirUsersNextRequests`
