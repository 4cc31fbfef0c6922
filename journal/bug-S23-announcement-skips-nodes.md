# S23: `withdraw` and `user revoke` did not tell nodes whose heartbeats the voter had missed

- **Found by** a model that tested the part `administration`.
- **Symptom.** For about a second after the command, such nodes sent a withdrawn tile and answered a revoked user.
- **Cause.** The announcement went to the nodes that were live by this voter's own heartbeats.
- **Fix.** It goes to every registered node.
- **Test.** `administration/partitioned_voter_skips_announcement.py`.
- **Cost.** These commands wait 2 s while any registered node is silent, also one that has been dead for long.
