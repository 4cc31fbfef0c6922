# W37: C++ `find_info` loses SVTYPE and SVLEN across batches

**Found by** the model that tested the part clients.

**How it showed.** With `kSiteStructuralInfo` and two batches that define CHR2, only END was found.

**Cause.** The scan adds the row key's INFO keys to `info`, and `find_info` searched `structural_info` only without `info`.

**Fix.** It searches both.

**Test.** The regression test below. **Cost.** A second search for an absent key.

**Regression tests.**

- `tests/cluster/test_cpp_api_scans.py::test_structural_info_is_selected`
