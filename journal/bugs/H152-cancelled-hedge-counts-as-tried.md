# H152: a coordinator whose hedge was cancelled counted as tried

Status: fixed.

- **Found by** `RetryTest.ThreeServersThatRefuseDoNotFailARequest`, which failed once at a load average of 800. That this was its cause is inferred.
- **Symptom.** A request failed with the permanent error of a faulty coordinator, although a healthy one would have served it.
- **Cause.** A call that is announced as queued cancels the later hedges. If it then failed permanently, the round had no pending call and no retryable error.
- **Fix.** A round that has cancelled a hedge is not the last.
- **Test.** `RetryTest.CancelledHedgeIsRepeatedAfterTheQueuedCallFails` forces that order, and fails without the fix.
