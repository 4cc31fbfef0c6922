# H121: during an erasure, a C++ scan fails if a batch's files were not in position order

Status: fixed.

- **Found by** a model that tested derived cells.
- **Symptom.** A scan of several batches fails with "site_indexes must ascend" until the erasure ends.
- **Cause.** `InfoRecounter` listed the sites in row order, and `NodeCounter` needs them in stored order.
- **Fix.** It sorts them, and maps the counts back.
- **Cost.** A sort per block.

Tests:

- `tests/cluster/test_installed_api.py::test_counts_before_an_erasure_follow_the_order_of_files`
