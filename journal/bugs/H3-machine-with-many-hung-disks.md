# H3: one machine with 8 hung disks blocks scans

- **Found by** a model that tested the part `storage`.
- **Symptom.** A scan had not ended after 60 s. With 4 hung disks it finished.
- **Cause.** A scan could avoid only 4 nodes without tokens, and a blocked scan earns none.
- **Fix.** The limit counts machines, and [the nodes fail their reads](../hung-disks.md) after 10 s. With only the second change, the script's scan
  took 13.3 s, against 2.2 s on healthy disks. With both it took 4.0 s, against 2.8 s.
- **Tests.** `test_scan_beside_hung_machine_with_many_disks`; `FailoverSimulation.AllBusyNodesOfOneMachineAreAvoidedWithoutTokens`.
- **Cost.** On saturated machines with several disks, a scan may move more reads to costlier sources. That was not measured.

**Regression tests.**

- `tests/fault/test_slow_server_scans.py::test_scan_beside_hung_machine_with_many_disks`
