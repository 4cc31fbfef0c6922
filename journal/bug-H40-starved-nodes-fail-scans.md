# H40: nodes that are severely short of CPU fail scans

Status: open.

- **Found by** a model that tested the part `stress`.
- **Symptom.** With 0.6% of a core per node, 69 of 80 queries failed on 727122b, and 76 of 80 after the fixes for hung disks (one run each).
- **Cause.** Such a node misses three fixed limits: a client's 4 s of inactivity, the epoch lease's 2 s probe, and the 2 s in which it must fetch its access list.
- **Attempt.** A scan kept its connection to a silent node whose host acknowledged its packets, and counted the silence as "busy" for 2 minutes.
  In one run, at a load average of 250 to 400, 16 queries failed, and the other 64 had not finished after 170 s. That replaced failures with no progress, so it was not kept.
- **What remains.** The failures that were read came from the epoch lease and the access lease. Both protect against stale answers, and cannot tell a starved node from one that is cut off.
- **Test.** `stress/overloaded_nodes_fail_scans.py`.
