# W55: The C++ API inverts the first allele's phase of VCF 4.4 calls

**Found by** the model that tested the part connectors.

**How it showed.** `0|1 /0|1` had the codes 3,5,2,5 in `view -Ou`, and 2,5,3,5 in the API.

**Cause.** The API returned the stored form, in which that bit means "differs from the implicit phase".

**Fix.** For a batch whose header has version 4.4 or later, the API converts GT with the functions of the BCF output.

**Test.** The regression test below. **Cost.** One more pass over GT of such batches; not timed.

**Regression tests.**

- `tests/cluster/test_cpp_api_scans.py::test_first_allele_keeps_its_phase`
