# H83: After one broken link to the etcd leader, 3 losses stopped the catalog

Status: fixed.

- **Found by** a model that checked a record of requests under faults, which also gave the cause.
- **How it showed.** A voter without a link to the leader stopped its intact member after 20 s. When the leader and 2 others were then
  killed, the 4 healthy voters had no quorum.
- **Cause.** The voter check takes 10 unanswered reads for a damaged database, but a member without a leader answers none either.
- **Fix.** A check does not count while the member answers its supervisor that it has no leader. One that has a leader, or answers
  nothing, is still discarded.
- **Not built.** Letting a discarded member join a start without a quorum. Its machine has a real fault, and counts as one of the 3.
- **Test.** `test_broken_link_keeps_healthy_voter`.
- **Cost.** None.

**Regression tests.**

- `tests/fault/test_voter_replacement.py::test_broken_link_keeps_healthy_voter`
