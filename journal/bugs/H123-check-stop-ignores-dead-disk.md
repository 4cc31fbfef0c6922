# H123: `check-stop` counts a member with a dead disk, and the lease does not

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** One of 8 members had a dead disk. `check-stop` allowed 4 others, after whose stop every query failed.
- **Cause.** The epoch lease needs 4 members whose registered nodes all answer, or else all but 3 members. `check-stop` and the margins required 4 members with any one node.
- **Fix.** `compute_lease_margin` states the lease's two conditions once, for `check-stop`, `record_margin` and `rack_margin`.
- **Rejected.** Counting only the members without a dead disk. Dead disks stay registered, so an old cluster would refuse every stop. Relaxing the lease would let it miss a fence that only a sibling node holds.

**Regression tests.**

- `RecordSetStatus.MemberWithADeadDiskCountsOnlyWhileAllButThreeMembersAnswer`
