# H133: a commit waited without enough machines

Status: fixed.

- **Found by** a model that tested the part `known`, and by `make check-promises` with seed 90417.
- **Symptom.** On 14 machines with 1 drained and 3 down, `ingest --commit` was silent for 240 s, and then blamed a pending repair.
- **Cause.** A missing chunk always gave a retryable error, even if no machine could take it.
- **Fix.** The coordinator counts the machines that accept chunks or still hold one of the stripe. If they are too few, it refuses a commit of parts with both
  counts, as soon as the absent nodes have been silent for the node timeout and are down for the maintenance leader too. The parts stay.
- **Options.** One coordinator's view does not suffice, since it may be the only one that misses heartbeats. A running ingest, restore or restripe still waits for the
  machines, because a refusal would discard its chunks. Its final error now has the counts.
- **The promise check** also counted a correct refusal of `check-stop`: an ingest from before a drain keeps its width, so the drain is one of its 3 faults. It now
  accepts exactly that refusal, and then requires the approval of 2 of the 3 victims, and fails only those. With seed 90417 on 14 machines, one run before this change had
  that refusal. One run after it had no violation, but its timing did not reach the refusal.
- **Cost.** A commit that would have succeeded after a machine's return within 240 s must be run again.

**Regression tests.**

- `tests/cluster/test_refused_commits.py::test_commit_of_parts_is_refused_without_enough_machines`
