# M34: The contig lists of many batches exceed a query's memory limit

Status: fixed.

- **Symptom.** With 250 batches of GRCh38's 3,366 contigs, a lookup of one row exceeded 1.25 times a limit of 128M.
- **Cause.** A client held each batch's contigs and their header lines, about 0.8 MiB, which the least limit omitted.
- **Fix.** `BatchDescription` holds equal contigs, and the longest run of contig lines, once per client. Each further distinct list
  counts in the least limit. `HeaderMerger` no longer detects repeated lines itself.
- **Rejected, unmeasured.** Only a term in the estimate: 1,000 batches would need 800 MiB for a lookup. Sharing whole headers: they
  differ in dates and commands. A contig list outside the manifest: `matrix/` and `model/` read manifests for servers too. So the
  manifest borrows the shared elements.
- **Test.** `tests/cluster/test_contig_memory.py`, with 30 batches of 20,000 contigs, and `BatchDescription.*`. Equal lists take 62 MiB
  at 80M, and took 152. Different lists need 184M, and take 166 MiB. One run each.
- **Cost.** None [above the noise](../query-plan.md).
- **Limit.** A batch still takes 12 bytes per contig. The C++ API's `ScanBatch::header_text` is contiguous, so `get_snapshot()`
  restores each batch's whole text, about 0.25 MiB for GRCh38, outside the limit.
