# H23: one unreachable machine with 12 disks fails an ingest

- **Found by** a model that tested the part `history`.
- **Symptom.** "too few nodes accept stripe_index=0" after 37 s.
- **Cause.** Each 4 s timeout excluded one node, and only for that stripe.
- **Fix.** After a retryable error, all nodes of the machine are excluded from all stripes for 60 s. If the placement then fails, only the nodes that failed this stripe stay excluded, and then none.
- **Tests.** The regression test below; `test_ingest_avoids_every_node_of_an_unreachable_machine`, with 3 such machines, which fails on 727122b.
- **Cost.** When one node dies, the other disks of its machine get none of that ingest's chunks for a minute.

**Regression tests.**

- `tests/fault/test_ingest_availability.py::test_ingest_beside_unreachable_multi_disk_machine`
