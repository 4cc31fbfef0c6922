# H166: a replaced voter blocked the first start

Status: fixed.

- **Found by** a model that tested the third fix of [W117](W117-erased-rack-forms-second-cluster.md), of which it is a regression.
- **Symptom.** The coordinators of a new deployment ran before its nodes, and a standby replaced a voter. The catalog was then never admitted.
- **Cause.** Each voter that answered needed a token, and a standby has none.
- **Fix.** Only the initial voters count. Four of them must still be members, and since the fourth fix of W117 each must have shown a token.
- **Remainder,** found by a model that tested the fix. A replaced voter returned as a standby, which always consumed its token, and blocked the first start once it voted again.
  A standby now consumes its token only after the cluster has answered a status request, which takes an admitted catalog. Ignoring one voter without a token would have weakened W117's guard.
- **Cost.** If four voters are replaced before any node has run, the first start needs `recover-catalog --allow-incomplete`, as its log says.
  That cannot be told from an existing cluster that has lost its voters' disks.

**Regression tests.**

- `tests/cluster/test_first_start.py::test_first_start_follows_the_replacement_of_a_voter`
- `tests/cluster/test_first_start.py::test_first_start_follows_the_return_of_a_replaced_voter`
