# S32: an isolated node accepts a revoked host's fence

Status: open.

- **Found by** a model that tested the fix of [S3](bug-S3-returning-machine-accepts-revoked-keys.md).
- **Symptom.** A node missed a host's revocation, and reaches no majority of the voters. It accepts `ClaimEpochRequest` with that host's key. When
  the node rejoins, the catalog stops until `admin recover-catalog`, which loses nothing.
- **Cause.** A recovery must fence the nodes while no majority of voters exists, so that request needs no lease. To this node, the two callers look alike.
- **Test.** `access/revoked_hosts_fence_stops_catalog.py` showed it in 2 of 2 runs, and its control passed.
- **Options.** None was built, because each changes how a recovery behaves under ordinary faults:

  | Option | Why not |
  |---|---|
  | Require the lease | No recovery after the loss of 4 voters |
  | The node first asks 3 other machines for their revocations | A claim needs every node that has answered, so one node that reaches only the recovering coordinator would block the recovery. It would first have to be left out of the listing. This is the most promising one |
  | Ignore a fence that fewer than 4 machines have | A replaced catalog would serve again once 3 of 4 fenced machines have old disks |
  | The node undoes the fence when it learns of the revocation | Fences must only increase, and the catalog can see this one first |
