# H111: rebalancing refills a disk that is slow

Status: fixed.

- **Found by** a model that tested [slow-disk avoidance](../slow-disks.md) on real processes.
- **Symptom.** Three disks alternated between slow and healthy for 39 s. Their 81 secondaries caused 204 moves, and 4 moves onto a slow disk
  held their stripes for 10 to 11 s. In a rolling restart, a new leader moved 14 secondaries back to two emptied disks that were still slow.
- **Cause.** Rebalancing excluded only a disk that had lost a chunk under this leader, and only until its first healthy report.
- **Fix.** It excludes every slow disk, and one that has lost a chunk until it has been healthy for 60 s.
- **Limit.** A new leader does not inherit that delay, and `wait` does not wait for it.

**Regression tests.**

- `RepairScheduler.SecondariesLeaveASlowDiskAndItIsRefilledOnceItRecovers`
- `RepairScheduler.EmptyDiskIsNotFilledWhileItIsSlow`
