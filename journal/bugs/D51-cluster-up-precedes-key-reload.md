# D51: `cluster up` returned before running servers accepted a replaced host's key

Status: fixed.

- **Found by** one failure of `test_revoked_etcd_key_cannot_write_and_a_lost_host_is_replaced` in CI. That test is unchanged.
- **Symptom.** Right after `cluster up` had given a revoked host new keys, another host's node closed that key's connections.
- **Cause.** A running server reloads `listed_keys` once a second, and the readiness check did not cover that.
- **Fix.** `cluster up` waits until each running server's `access_state` has the keys of its `listed_keys`.
  That includes the servers outside `--only`, which the first fix left out, with the same symptom.
  The wait ends after 5 s, because a server with a full or read-only disk keeps its state in memory only.
- **Rejected.** A reload at each refused handshake would let any peer cause disk reads on a server's network threads.
- **Test.** `test_cluster_up_waits_until_running_servers_accept_a_new_key` and `test_cluster_up_waits_until_unselected_servers_accept_a_new_key`.
- **Cost.** After a change of keys, `cluster up` waits for the next reload.
