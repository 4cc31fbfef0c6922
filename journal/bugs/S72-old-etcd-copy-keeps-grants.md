# S72: after etcd returned to a recent copy, a withdrawal ended no earlier grant

Status: fixed.

- **Found by** a model that tested access control.
- **Symptom.** A running query wrote all rows of a sample that was withdrawn meanwhile.
- **Cause.** Nodes accepted any grant whose revision was at least the withdrawal's, and the copy issued lower revisions again.
- **Fix.** A node also compares the grant with its batch's withdrawals, whatever the revisions.
- **Cost.** None.

**Regression tests.**

- `tests/unit/node/grant_verifier_test.cc::GrantVerifier.WithdrawalEndsAGrantOfAHigherRevision`
