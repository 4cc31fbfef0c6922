# H95: `cluster up --only` of a replaced host failed after its whole timeout

Status: fixed.

- **Found by** a model that tested the remainder of [D51](D51-cluster-up-precedes-key-reload.md).
- **Symptom.** The cluster accepted the host's new key, but `cluster up` failed after 300 s with `the certificate of "machine-07" is revoked`.
- **Cause.** The command asked a coordinator that had not yet reloaded `listed_keys`, and learned that the machine was revoked
  without a replacement key. From then on its first check, of that host, failed, so it asked no coordinator again.
- **Fix.** `cluster up` waits for the reload of all running servers before its first request, instead of after its last.
- **Test.** `test_cluster_up_accepts_a_replaced_host_while_the_voters_reload_their_keys`.
- **Cost.** None beyond that of D51. If a coordinator needs more than that wait's 5 s for its reload, the command can still fail,
  and its repeat succeeds.
