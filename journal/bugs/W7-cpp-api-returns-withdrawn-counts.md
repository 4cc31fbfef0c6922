# W7: The C++ API returns the stored AC until the erasure

**Found by** the model that tested the part clients.

**How it showed.** In a new scan, AC minus the returned cells was the withdrawn sample's genotype at all 30 sites.

**Cause.** Only `open_view` looked at `has_unerased_samples`. The C++ API opens the scan below it.

**Fix.** `ScanClient::open_scan`, which every interface calls, marks each batch whose stored counts the scan returns and
whose erasure is pending. `InfoRecounter` has the nodes count that batch's remaining samples for each block, and replaces
the values with `recount_info`, the function of the erasure. So the values are equal before and after it.

The first version only hid the values, which is cheaper. It was replaced because the API's answer then changed with the
erasure. The recounter has its own two threads, since all of the scan's may be waiting for it.

**Test.** `test_counts_omit_a_withdrawn_sample_before_its_erasure`.

**Cost.** Until the erasure, such a scan counts all samples of the batch, even if it selects one.
[W22](W22-counts-absent-after-withdrawal.md) has times.

**Regression tests.**

- `tests/cluster/test_cpp_api_scans.py::test_allele_counts_are_recomputed`
