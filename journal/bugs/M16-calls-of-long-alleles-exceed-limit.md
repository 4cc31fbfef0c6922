# M16: `calls` of long alleles exceeds the memory limit

Status: fixed.

- **Found by** a model that tested the part `consumers`.
- **Symptom.** 15,000 insertions of 20 kb took 378 MiB at 128M.
- **Cause.** A fetch copies its alleles, and its size left out REF and ALT.
- **Fix.** It includes them: 121 MiB.
- **Test.** `test_calls_of_long_alleles_fit_limit`.
- **Cost.** More fetches for such alleles.

**Regression tests.**

- `tests/cluster/test_count_memory.py::test_calls_of_long_alleles_fit_limit`
