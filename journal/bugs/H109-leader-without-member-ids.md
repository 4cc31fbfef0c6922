# H109: a recovery hung when the coordinator of the first etcd leader stopped answering

Status: fixed.

- **Found by** `test_delayed_copy_of_a_recovery_changes_nothing`, which once waited 600 s under TSan. Its logs are lost, so that this was the cause is inferred: the forced order has the same symptom.
- **Symptom.** 4 members of a new etcd cluster ran, and the other 3 never started. The voter check had 3 answers.
- **Cause.** Members join through the leader's supervisor. If it is silent, a follower takes the leadership, and it looked the leader up by member ID.
  A new cluster's membership has no IDs until a leader's supervisor publishes them.
- **Fix.** The follower gets the leader's peer address from its own etcd member.
- **Test.** `test_recovery_survives_a_leader_that_has_published_no_member_ids`.
