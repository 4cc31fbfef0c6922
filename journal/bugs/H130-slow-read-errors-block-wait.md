# H130: slow read errors block `wait`

Status: fixed.

- **Found by** a model that tested the part `storage`.
- **Symptom.** Each read of one disk failed after 7 s. Its chunks were rebuilt, but `wait`, `drain`, `check-stop`, `list-damage` and `scrub` did not return.
- **Cause.** An inventory request probed one chunk after another until a read succeeded. Each poll so reached its timeout, and each refresh waited for it.
- **Fix.** After two failures in a row that have taken 2 s, the probe continues in the background, and the node refuses inventories and scrubs at once until it ends.
  A refresh no longer waits for a node that counts as down and whose last poll has reached its timeout.
- **Cost.** Two slow bad sectors in the first pages of consecutive chunks make the node count as down until the next chunk has been read.
- **Rejected.** Ending the probe after a time: the unread chunks of a dead disk would count in the margin.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_wait_returns_beside_a_disk_whose_reads_fail_slowly`
