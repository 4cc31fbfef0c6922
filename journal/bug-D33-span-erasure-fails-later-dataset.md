# D33: The erasure of a FORMAT/LEN span fails a dataset that was opened after the withdrawal

Status: open.

- **Found by** the model that tested the part `redaction`. It is a regression of the fix of S15.
- **How it showed.** A chunk raised `ConflictError` about an array's shape. A scan or a dataset could also succeed, with
  the former spans in its first rows and the shortened ones in its last.
- **Cause.** Spans change at the erasure, but queries pinned only the withdrawn sample count.
- **Partial fix.** While the erasure of a batch with LEN is pending, a scan or a dataset pins the digests of its site chunks
  (`span_versions.h`). It fails, and names the erasure, when it meets another digest.
- **Tests.** `redaction/erasure_mixes_spans_of_running_query.py` passes. Before, it showed a mixed scan, and a dataset
  with the lengths 50 and 20.
- **Cost.** A digest also changes with recounted AC or hidden INFO, so such a query may fail although its spans are the same.
  Each refresh of stripes hashes the pinned digests; not timed.
- **What remains.** The query fails instead of finishing (`redaction/span_erasure_fails_later_dataset.py`). Finishing needs
  spans that change at the withdrawal, which is what remains of S15. A query that begins after `fidelis wait` is not affected.
