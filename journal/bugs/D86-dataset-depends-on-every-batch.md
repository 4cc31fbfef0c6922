# D86: a dataset with `variants` fails after an unrelated withdrawal

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** A dataset with `variants` or `all_sites` raised `ConflictError` once any batch was withdrawn.
- **Cause.** Every batch of its snapshot was a dependency.
- **Fix.** A batch without a selected sample or a record in the indexed blocks is optional. After its withdrawal a chunk is planned without it, with the
  dataset's own indexes of contigs and filters, and with the site columns of several batches.
- **Rejected.** Omitting such batches from the start: their headers define contigs, filters and keys, so the dataset would differ from `read()`.
- **Cost.** Each later chunk has a refused plan and a listing of the batches. A pickled dataset of an earlier release must be opened again.

**Regression tests.**

- `tests/python/test_single_snapshot.py::test_dataset_outlives_a_batch_without_its_rows`
