# H108: A new maintenance leader began each grace period again

Status: fixed.

- **Found by** `test_batch_is_all_or_nothing_and_equals_one_ingest[pause]`, whose `view --layout position` failed once in CI. Its error text was
  not kept, and 54 further runs passed, so the cause is inferred.
- **Symptom.** With the leader among 3 paused machines, a scan waited up to 25.8 s for a position-major chunk. It fails after about 34 s.
- **Cause.** The election took 9 to 12 s and the first poll 4 s. Only then did the 10 s of `secondary_grace_period_seconds` begin. A forced
  layout makes no degraded read, which would have ended that period.
- **Fix.** If a leader's first poll of a node fails, the period counts from the node's last heartbeat.
- **Measured.** Before, 12 of 48 runs had a scan of 20.8 to 25.8 s. Afterwards the longest in 24 runs took 12.5 s.
- **Rejected.** Doing so for every poll: the first node of a paused rack would be due before the others count as down.
- **A second possible cause** was in the test. A commit does not await the second layout, so `--layout position` may fail right after it, as
  documented. The test now awaits that layout before the commit. No chunk lagged at the commit in 54 runs.
- **Test.** `InventoryPoller.FirstPollCountsTheGracePeriodFromTheLastHeartbeat`, which fails without the fix ([T15](T15-inferred-causes.md)).
