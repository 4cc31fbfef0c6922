# L57: a reader's `wait` cancelled an erasure delay of 7 days

Status: fixed.

- **Found by** a model that reviewed the store as an operator.
- **Symptom.** With `erasure_delay_seconds=604800`, a reader's `fidelis wait` deleted a withdrawn batch at once. It also ended the grace periods,
  and cut the replacement timeout of a voter to 3 s.
- **Cause.** Any role may ask for the status, and the flag that waited for a settled cluster also suspended the delays.
- **Second cause,** found by listing what a non-admin can change. No delay began while any deletion was due, so a withdrawal that followed an ingester's abort had none.
  A withdrawn batch also got only the remainder of an earlier withdrawal's delay.
- **Fix.** The coordinator that a user calls sets `shortens_delays` from the role in the certificate, whatever the client has sent, and forwards it.
  Each withdrawn batch has its own delay, and other deletions do not affect that of samples.
- **Options,** rejected without being built. Refusing `wait` to other roles would break ingesters that await the second layout.
  Returning while an erasure is delayed would give exit code 0 two meanings.
- **Kept.** A scan that misses a chunk, and an ingest that awaits its acknowledgment, have that chunk repaired within the grace period.
  Both need the chunk, and neither starts an erasure or removes a last copy. Python and the C++ API have no `wait`.
- **Test.** `tests/cluster/test_wait_roles.py`.
- **Cost.** A non-admin's `wait` lasts as long as the delays.
- **Remainder,** reproduced by a second model and fixed. A later withdrawal of samples joined a pending erasure, and got 4 s of a delay of 8 s.
  An erasure now takes only the prefix of the batch's withdrawals whose delay has ended (`tests/cluster/test_erasure_delay.py`). Restarting the delay would bring back
  [S25](S25-withdrawals-postpone-erasure.md). Each separate withdrawal can now cost a rewrite, at most one per stripe every 5 s.
  The stored AC, AN, AF and spans are still recomputed without all withdrawn samples.
