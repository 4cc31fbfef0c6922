# S23: `withdraw` and `user revoke` did not tell nodes whose heartbeats the voter had missed

- **Found by** a model that tested the part `administration`.
- **Symptom.** For about a second after the command, such nodes sent a withdrawn tile and answered a revoked user.
- **Cause.** The announcement went to the nodes that were live by this voter's own heartbeats.
- **Fix.** It goes to every registered node.
- **Test.** `test_partitioned_voter_notifies_reachable_nodes`.
- **Cost.** These commands wait 2 s while any registered node is silent, also one that has been dead for long.
- **A second cause.** `user` commands announced a change before a majority had confirmed its revision, so a server could
  fetch the list from a voter that lacked it. test_revocation.py failed once that way. Right after `user add`, 23 of 1,400
  calls to coordinators of 727122b got "not listed", at a load average above 200. The announcement now confirms the revision
  first. Then 0 of 1,400 did, but at a load average of about 40. No deterministic test covers it.

**Regression tests.**

- `tests/fault/test_missed_revocations.py::test_partitioned_voter_notifies_reachable_nodes`
