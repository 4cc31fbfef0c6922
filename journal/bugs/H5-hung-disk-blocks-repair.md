# H5: one hung disk blocks the repair of other machines' chunks

- **Found by** a model that tested the part `storage`.
- **Symptom.** With one node's writes blocked and 2 machines destroyed, chunks were still missing after 150 s.
- **Cause.** A job waits for all of its transfers for up to an hour, and the hung target kept its call open.
- **Fix.** [The node fails its open calls](../hung-disks.md). That also ends erasures, scrubs and the reads of other nodes' transfers.
  The same wait was in `spread_record`, where 3 hung disks could cost 3 rounds of 10 s, a client's whole timeout. The round after a timeout now has 2 spare targets;
  no test forces that order of nodes.
- **Tests.** `test_repair_beside_hung_disk`, which now ends in 15 s; `test_three_voters_have_hung_disks[writes]`.
- **Cost.** A record may get 9 copies instead of 7.

**Regression tests.**

- `tests/fault/test_slow_disk_maintenance.py::test_repair_beside_hung_disk`
