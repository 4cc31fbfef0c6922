# H27: concurrent recoveries kept each other from finishing

**Found by** a model that tested the catalog.

**Symptom.** Three `recover-catalog` commands started 80 runs in 90 s, and none ended.

**Cause.** Each run took the key `recovery` from the previous one at once, and needs at least 3.3 s.

**Fix.** A run rewrites the key `recovery_lease` twice a second. Another one takes over only if that key stays unchanged
for 3 s, and otherwise returns a retryable error.

**Options.** Moving the wait of 3.3 s before the takeover would have hidden the livelock only on small stores.

**Test.** The regression test below.

**Cost.** A recovery that follows a failed or interrupted one waits 3 s, which overlap its wait for the former leases.

**Regression tests.**

- `tests/fault/test_recovery_availability.py::test_concurrent_recoveries_finish`
