# W117: a rack with empty disks formed a second cluster

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** The 7 initial voters were one rack, which lost its disks in a power cut and booted first. It listed no batches, and
  acknowledged an ingest.
- **Cause.** A first start needed only the initial voters, and the first admission only the nodes that were running.
- **Fix.** An empty etcd cluster starts only while all but 3 configured standbys answer. While no node has a record, the catalog and an
  ordinary recovery need all of them.
- **Rejected.** Requiring every standby for etcd's start: one absent machine would delay each recovery after the loss of etcd's data. A flag
  in regenerated configurations: `cluster configure` cannot know whether the cluster has run.
- **Cost.** A new cluster serves only once all of its coordinators run, or after `recover-catalog --allow-incomplete`.

**Regression tests.**

- `tests/cluster/test_rack_records.py::test_erased_rack_forms_no_second_cluster`
- `tests/cluster/test_rack_records.py::test_new_cluster_waits_for_its_standbys`
