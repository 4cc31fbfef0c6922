# S32: an isolated node accepted a revoked host's fence

Status: fixed.

- **Found by** a model that tested the fix of [S3](S3-returning-machine-accepts-revoked-keys.md).
- **Symptom.** A node missed a host's revocation, and reached no majority of the voters. It accepted `ClaimEpochRequest` with that host's key. When
  the node rejoined, the catalog stopped until `admin recover-catalog`, which lost nothing.
- **Cause.** A recovery must fence the nodes while no majority of voters exists, so that request needed no lease. To this node, the two callers looked alike.
- **Fix** (`node/claim_endorsement.h`). Every recovery already needs the nodes of 4 machines. Each now signs the caller's key and a value
  of each of the nodes to be fenced, and the claim carries the signatures. A node without the lease requires those of 4 machines. It needs no further link
  and no clock, and accepts the linked root of a rotation that it has missed.
- **Second fix.** Endorsements that a host had collected before its revocation held until the addressed node restarted: a node that was paused during the
  revocation accepted them a minute later. They now cover an unpredictable nonce of that node instead, which expires after 30 to 60 s,
  so they last no longer than the server lease.
- **Outside the promises.**
  - If 3 other machines all miss the revocation and reach no voter, they and the revoked host are 4 machines that are lost or cut off, and the promises allow 3.
    `test_recovery_overcomes_revoked_fence` shows it. Those nodes get exactly the messages of a legitimate recovery by the last 4 machines, so they
    cannot refuse one without the other. The fence deletes and reveals nothing, and a recovery overcomes it.
  - Nodes that were configured by hand to share 2 or 3 certificates need a majority of the voters' coordinators running for a recovery. That majority exists
    with up to 3 machines down, and `cluster configure` and `cluster up` give each machine its own certificate. This case was not run.
- **Options,** rejected without being built:

  | Option | Why not |
  |---|---|
  | Require the lease | No recovery after the loss of 4 voters |
  | The node itself asks 3 other machines | A node that reaches only the recovering coordinator would block the recovery |
  | Ignore a fence that fewer than 4 machines have | A replaced catalog would serve again once 3 of 4 fenced machines have old disks |
  | The node undoes the fence when it learns of the revocation | Fences must only increase, and the catalog can see this one first |

- **Tests.** `test_isolated_node_refuses_revoked_fence`, `test_earlier_endorsements_are_refused`, `ServerSignatureTest`, and for availability
  `test_four_machines_recover_whose_nodes_have_reached_no_majority`. `test_recovery_overcomes_revoked_fence` needs an accepted false fence,
  so it now uses the case of 3 other machines. It also tries the endorsements of 3 machines, of another caller and for another node.
- **Cost.** Two more calls to each node per claim.

**Regression tests.**

- `tests/fault/test_missed_revocations.py::test_earlier_endorsements_are_refused`
- `tests/fault/test_missed_revocations.py::test_isolated_node_refuses_revoked_fence`
