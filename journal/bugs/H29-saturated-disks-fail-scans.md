# H29: saturated disks fail scans

- **Found by** a model that tested the part `history`.
- **Symptom.** With over 4 minutes of queued reads on healthy disks, 22 of 22 scans failed with "timed out".
- **Cause.** A read's timeout of 120 s included its wait in the disk scheduler, and counted as a failure of the node.
- **Fix.** A scan's reads have a timeout of 24 hours. A silent node still fails them after 4 s, and [one with a hung disk](../hung-disks.md) after 10 s.
- **Tests.** `test_saturated_disks_fail_no_scan`, in which no scan had failed, or finished, at its limit of 330 s.
  With `--timeout 1500`, all 22 finished, and that run took 13 minutes. Also
  `FailoverSimulation.ReadsWaitInTheQueuesOfSaturatedDisks`, in which the reads finish.
- **Cost.** If a read's last source is a node that is stuck for another reason than its disk, the scan waits instead of failing.
- **Options.** Counting a timeout as "busy" was not built: each retry would join the end of the queue, and might never be served.

**Regression tests.**

- `tests/fault/test_slow_server_scans.py::test_saturated_disks_fail_no_scan`
