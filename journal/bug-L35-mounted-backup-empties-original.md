# L35: Nodes that started on a mounted backup emptied the original

- **Found by** a model that reviewed the fixes of L27 and S27.
- **Symptom.** A backup was mounted at a stopped cluster's path, started with `CAP_SYS_ADMIN`, and unmounted. The original then had 0 of 20 chunks.
- **Cause.** A starting node moved its hidden chunks onto any new mount.
- **Fix.** It refuses to start, and moves nothing, if the mount has no identity file, is a copy that lacks one of the hidden chunks or has an earlier generation of it, or covers the location file too.
- **Options.** Never moving files at a start is simpler, but the `--stopped-node` scripts of S19 and S27 require that the node starts with no chunk left below the mount.
- **Test.** `mounted_copy_empties_original.py`.
- **Cost.** After mounting an empty disk over a stopped node's chunks, the operator moves them and deletes the location file, as without `CAP_SYS_ADMIN`.
- **Limit.** A mounted copy of only the data directory, with every chunk, cannot be told from the disk migration of S27. A node with `CAP_SYS_ADMIN` verifies each copied chunk and deletes its original, so that copy must be kept.
