# D76: a slow transfer blocks the repairs of its stripe

Status: fixed.

- **Found by** a model that tested the part `storage`.
- **Symptom.** A chunk was being built from a disk that read 300 kB/s. The repair of another chunk of that stripe began only after it, 73 s later.
- **Cause.** A stripe has one job at a time, only sparse jobs were preempted, a job published its chunks together, and a build always read the counterpart.
- **Fix.** `JobPreemptor` cancels a job of over 10 s that reads from a slow disk, or that delays a repair or an erasure which has become due since its start. The next job has all that work, and decodes parity in place of the slow disks.
  A job records its finished chunks every 2 s. In one run each on a loaded machine, the repair took 16 s instead of 64 s; the slow disk also stalled in both.
- **Cost.** A cancelled transfer is repeated. A repair still waits up to 10 s for its stripe's job.
- **Erasures,** which the first fix did not cancel, yield to a repair too. The cancellation is that of a change of the leader, and the erasure follows the repair without its usual interval.
- **Rejected.** Avoiding slow disks from the first attempt: a decode reads k chunks, which does not pay for a short transfer.

**Regression tests.**

- `RepairScheduler.LongJobYieldsOnceToALaterRepairAndToASlowSource`
- `RepairScheduler.LongErasureYieldsToALaterRepairAndThenResumes`
- `ChunkRecoveryTest.ParityReplacesACounterpartOnANodeThatIsAvoided`
