# S24: One voter with a slow clock admitted an admin whose access had ended

- **Found by** a model that tested the part `administration`.
- **Symptom.** The admin's client tried the coordinators until that one accepted `user add`.
- **Cause.** The end date was compared with the serving coordinator's clock alone.
- **Fix.** Every 10 s a coordinator takes the lower median of a majority of the voters' clocks, and advances it by its
  monotonic clock. Access ends by the later of that time and its own, for every request.
- **Test.** `test_slow_clock_refuses_expired_admin`.
- **Limit.** A node with a slow clock serves grants from before the end date until they expire.
- **Cost.** One call from each coordinator to each voter every 10 s.

**Regression tests.**

- `tests/fault/test_clock_faults.py::test_slow_clock_refuses_expired_admin`
