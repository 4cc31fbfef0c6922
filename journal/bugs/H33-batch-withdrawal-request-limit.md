# H33: after 100,000 withdrawn samples, `withdraw --batch` exceeded etcd's request limit

**Found by** a model that tested the catalog.

**Symptom.** The command failed with "request is too large", although the documented limit was about 250,000.

**Cause.** The withdrawal replaces each index by a hash of 8 bytes, and its transaction holds the record twice. etcd's default
limit is 1.5 MiB.

**Fix.** etcd runs with a limit of 10 MiB. By arithmetic that allows about 650,000 withdrawn names in one batch, more than the
whole cohort that the store is designed for. Only 100,000 were tested.

**Options.** Paging the hashes removes the limit, but needs a second paged value in the record on the nodes.

**Test.** The regression test below.

**Cost.** None for other requests.

**The remaining limit.** A batch could have more samples than those 650,000. Its withdrawal now writes the hashes in pages of 262,144,
each as an event of its own. A page is the record of an aborted attempt, because recovery, header redaction and the check of reused
names already read those. Ingest refuses over 1,500,000 samples in one batch, whose indexes would not fit either
(`tests/cluster/test_wide_batches.py`). For a recovery that merges two histories, see H71.

**Regression tests.**

- `tests/cluster/test_withdrawal_limits.py::test_batch_with_many_withdrawn_samples_can_be_withdrawn`
