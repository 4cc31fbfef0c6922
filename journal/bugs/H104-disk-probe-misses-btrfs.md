# H104: the disk probe never reaches a btrfs disk

Status: fixed.

- **Found by** a model that reviewed the assumptions about libraries: 5 probes made 5 device reads on ext4 and XFS, and none on btrfs.
  So an idle, hung disk looked healthy.
- **Cause.** The probe read the 115 bytes of `identity.toml`. btrfs stores such a file in its metadata, accepts O_DIRECT, and answers
  from its cache. It does the same for a compressed extent.
- **Options.** Naming ext4 and XFS as the supported file systems leaves the fault in place. Reading a chunk fails on an empty node.
- **Fix.** The probe has a file of its own, incompressible and larger than the largest sector.
- **Limits.** A disk that is full or read-only at its first start with this version is probed as before, until a later start. ZFS, which
  ignores O_DIRECT before version 2.3, was not tried.
- **Cost.** 68 KiB per node. **Test.** `test_probe_reaches_a_compressing_btrfs_device`.
- **A second model** upgraded a store of the release: each node had the file, and `zstd -19` did not shrink it.
