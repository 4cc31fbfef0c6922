# S27: An unmount restarted a node on the directory that its disk was copied from

- **Found by** a model that reviewed the fixes of S8 and S19.
- **Symptom.** A node's directory was copied to a new disk, which was mounted over it and later unmounted. An erasure was then complete with 18 or 19 chunk files on that disk.
- **Cause.** An equal identity file counted as the same directory, but a copy has one too. The first version of the [location file](L27-late-mounts-hide-batch.md) made the same mistake,
  and so also left the original's chunks hidden if the disk was mounted while the node was stopped.
- **Fix.** The location file compares the device and inode instead. The node stays down until its mount returns.
- **Options.** Deleting the hidden identity file after the move would cover only a running node.
- **Test.** `test_unmounted_copy_keeps_erasure_pending`, also with `--stopped-node`.
- **Cost.** After moving a directory onto a new disk at the same path, the operator of an unprivileged node must delete its location file once. The error says so.

**Regression tests.**

- `tests/fault/test_unmounted_disks.py::test_unmounted_copy_keeps_erasure_pending`
