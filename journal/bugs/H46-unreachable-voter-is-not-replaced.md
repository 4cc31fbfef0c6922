# H46: a voter or standby that accepts no connection stops voter replacement

- **Found by** a model that tested the part `core`.
- **Symptom.** Such a voter was not replaced, such a standby stayed a learner, and `wait` timed out.
- **Cause.** A peer's own probes counted as proof of its health.
- **Fix.** A member that has answered no probe for 5 s is unhealthy, and as a learner it is removed. An etcd leader that receives no probe hands its leadership over.
- **A second cause.** With that, the voter was replaced, but `wait` still timed out. The machine's node sent heartbeats, so each refresh waited for its poll, which fails after 4 s,
  and a refresh has 2 s. An unreachable node that is silent for 1 s now counts as refreshed.
- **Tests.** The regression tests below; `test_etcd_leader_that_accepts_no_connection_is_replaced`.
  Its first version also blocked the peer port, and passed on 727122b, because etcd then elects another leader by itself.
- **Cost.** None measured.

**Regression tests.**

- `tests/fault/test_voter_replacement.py::test_replacement_skips_unreachable_standby`
- `tests/fault/test_voter_replacement.py::test_unreachable_voter_is_replaced`
