# H154: a drain or an erasure without a target waits without naming the cause

Status: fixed.

- **Found by** the model that wrote the guard of the margins, and shown by another.
- **Symptom.** With all other disks full, `admin drain` printed nothing for 120 s, and `status` showed only misplaced chunks.
- **Cause.** The scheduler deferred a stripe for which no node had space and kept the promised margins, and recorded nothing.
- **Fix.** The leader counts such stripes. `status` and a timeout of `wait` name the cause and the remedy, and `wait` warns after 15 s. `admin drain` exits with 1 after 20 s, unless a machine is down, which may return as a target.
- **Review.** A model found that a repeated drain failed after 20 s although it progressed, because a stripe counted until it was planned again. A change of the nodes now resets the count, and progress restarts the 20 s.
- **Remainder.** Another model found that the drain of a dead machine still waited silently, since its chunks are missing and not misplaced. Their repairs now count too.
- **Cost.** `ClusterStatus` has the new field `blocked_stripe_count`. A script that frees space during a drain must repeat the command; the machine stays marked as drained.

**Regression tests.**

- `tests/fault/test_returned_copies.py::test_drain_without_a_target_names_the_cause`
- `tests/fault/test_returned_copies.py::test_drain_of_a_dead_machine_without_a_target_names_the_cause`
- `tests/fault/test_returned_copies.py::test_slow_drain_succeeds_once_it_has_targets`
