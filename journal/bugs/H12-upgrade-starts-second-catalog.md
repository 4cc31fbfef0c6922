# H12: upgrading a cluster whose voters had all moved started a second, empty catalog

**Found by** a model that tested the operator's procedures.

**Symptom.** 14 etcd members ran in two clusters, no scan started, and `recover-catalog` failed.

**Cause.** A membership file of 0.1.0 has no cluster ID, and was accepted only beside a matching log, which a standby lacks.
The 7 initial voters, now all standbys, fell back to the configuration and formed a new cluster.

**Fix.** The file stays unaccepted, but the coordinator probes the members that it names, whose certificates prove their
cluster, and adopts their list. Until it has one it forms no cluster; `recover-catalog` still can.

**Options.** Accepting the file unverified would let another cluster's file with a later epoch replace the membership.

**Test.** The regression test below.

**Cost.** None.

**Regression tests.**

- `tests/cluster/test_release_upgrade.py::test_upgrade_starts_one_catalog`
