# W117: a rack with empty disks formed a second cluster

Status: open.

- **Found by** a model that tested racks.
- **Symptom.** The 7 initial voters were one rack, which lost its disks in a power cut and booted first. It listed no batches, and
  acknowledged an ingest.
- **Cause.** A first start needed only the initial voters, and the first admission only the nodes that were running.
- **Fix.** An empty etcd cluster starts only while all but 3 configured standbys answer, or all of them if the initial voters have one rack
  label. While no node has a record, an ordinary recovery needs the same.
- **Rejected.** Requiring every standby in any layout: one broken host would block a first start, which is then no rack's loss. A flag in
  regenerated configurations: `cluster configure` cannot know whether the cluster has run.
- **Cost.** A new cluster needs those standbys too, or `recover-catalog --allow-incomplete`.
- **Remainder.** Adding hosts installs no files on the earlier ones, so the initial voters' configuration may name no standby. If they are one
  rack, lose their disks and boot while the other racks are off, they still form a second cluster. As L32 shows, their files and messages then
  equal those of a first start, so no server can tell the two apart. A fix needs an explicit command for the first start, which changes every
  deployment procedure. Until then, install the new files on the initial voters too after adding hosts.
- **Test.** `test_erased_rack_that_predates_the_others_forms_no_second_cluster`, which is expected to fail.

**Regression tests.**

- `tests/cluster/test_rack_records.py::test_erased_rack_forms_no_second_cluster`
- `tests/cluster/test_rack_records.py::test_new_cluster_starts_without_its_standbys_only_by_force`
