# W117: a rack with empty disks formed a second cluster

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** The 7 initial voters were one rack, which lost its disks in a power cut and booted first. It listed no batches, and
  acknowledged an ingest.
- **Cause.** A first start needed only the initial voters, and the first admission only the nodes that were running.
- **First fix.** An empty etcd cluster starts only while all but 3 configured standbys answer, or all of them if the initial voters have one rack
  label. While no node has a record, an ordinary recovery needs the same. That left the voters whose configuration predates the other hosts:
  their files and messages equalled those of a first start.
- **Second fix.** The files now differ. The first `cluster configure` writes a `first_start_token` for each initial voter, and a coordinator
  truncates it once its catalog has a node or an event. The initial membership starts an empty etcd cluster only with all 7 tokens. Admitting or
  recovering an empty catalog beside nodes without records needs one too, since a standby can supply the membership while the nodes with data are off.
  A cluster of an earlier release has no tokens, and so is protected without a step.
- **Third fix.** A model found that one voter's token sufficed beside a standby's saved membership, and an installation of that host's files returns it. An admission or a recovery beside
  empty nodes then needed a token on a quorum of the voters, and on each that answered.
- **Fourth fix.** A model reinstalled 4 voters on empty disks, as the recovery's manual says, while the other 3 were off. An ordinary recovery admitted an empty catalog. So did a
  coordinator by itself beside a standby's membership, once the 3 voters without a token had stopped. Both steps now need a token in the latest report of each initial voter.
- **Fifth fix.** The fourth had dropped the quorum of tokens among the members. A model showed that 7 reinstalled voters, of which standbys had replaced 4, then recovered an empty catalog, and
  that 3 voters with etcd data and returned tokens did not prevent one either. The quorum is required again. While no node has a record, an ordinary recovery also replaces no etcd cluster
  that lacks a quorum: a first start bootstraps by itself.
- **Options,** rejected without being built:

  | Option | Why not |
  |---|---|
  | Requiring every standby in any layout | One broken host would block a first start, and the configuration may name none |
  | A command for the first start, or a token that `fidelis wait` presents | Every deployment would change, or depend on a client with a writable `site/` |
  | No tokens after a second `cluster configure` | It may precede the first start. A running coordinator instead consumes a token that an installation returns |
  | Deleting the file | That needs write access to the directory, which the documented installation without the package does not give |
  | Requiring a fresh answer of all 7 | A voter that fails just after the bootstrap would block a first start. The bootstrap has collected all 7 reports anyway |
  | Accepting a read-only token | It would never be consumed |

- **Cost.** The coordinator's unit can write to `/etc/fidelis`. A new cluster needs its standbys, and writable tokens, or else
  `recover-catalog --allow-incomplete`. Erased hosts become a new cluster only after their files are installed again. One field in the supervisors' report.
  A coordinator that restarts before the first admission must hear from all 7 again, and an ordinary recovery no longer starts a new cluster without one of them,
  or after 4 voters have lost their etcd data before any node has run.
- **Limit.** Installing all 7 voters from `site/` on empty disks is a new deployment. Those files name the present standbys, so the first fix applies.

**Regression tests.**

- `tests/cluster/test_rack_records.py::test_erased_rack_forms_no_second_cluster`
- `tests/cluster/test_rack_records.py::test_erased_rack_that_predates_the_others_forms_no_second_cluster`
- `tests/cluster/test_rack_records.py::test_new_cluster_starts_without_its_standbys_only_by_force`
- `tests/cluster/test_first_start.py::test_erased_hosts_form_a_second_cluster_only_by_force`
- `tests/cluster/test_first_start.py::test_empty_nodes_admit_no_catalog_beside_a_saved_membership`
- `tests/cluster/test_first_start.py::test_four_reinstalled_voters_recover_no_empty_catalog`
- `tests/cluster/test_first_start.py::test_four_reinstalled_voters_admit_no_empty_catalog`
- `tests/cluster/test_first_start.py::test_erased_cluster_is_deployed_again_from_the_same_site`
