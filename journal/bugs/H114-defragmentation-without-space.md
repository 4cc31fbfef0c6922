# H114: a defragmentation without enough space crashes the etcd members

Status: fixed.

- **Found by** a model that compared the code with etcd's issue tracker.
- **Symptom.** After a batch's withdrawal, each voter with less free space than its database crashed, repeatedly. With 3 machines down, queries then failed.
- **Cause.** etcd 3.4.23 and 3.5.16 panic at the first write after a failed defragmentation. The defragmenter checked no space and retried at a fixed
  interval, and three exits count as a damaged directory, whose new copy needs space too.
- **Fix.** It defragments only if the file system has 1.25 times the used size and 16 MiB free, and a temporary file of that size can be allocated, which
  also reflects a quota. Otherwise it logs the sizes, raises `FidelisDefragmentationBlocked`, and checks again. If the request fails all the same, the
  supervisor stops and starts the member, which counts as no exit, and the delay doubles with each failure.
- **Rejected.** Resetting the exit count after a failure: a damaged database that crashes every defragmentation would then never be copied again.
- **Cost.** Such a voter keeps the withdrawn manifest in its database file until it has the space, as it did before.

**Regression test.**

- `tests/cluster/test_etcd_defragmentation.py::test_defragmentation_waits_for_free_space`
