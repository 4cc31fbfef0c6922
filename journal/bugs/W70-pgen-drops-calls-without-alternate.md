# W70: PGEN drops the index 1 beside `ALT=.`

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** `0/1` and `1/1` became missing, while plink2's import of the BCF keeps them.
- **Cause.** The writer took the index 1 for one beyond ALT, although ingest allows it.
- **Fix.** Every PGEN record has at least two alleles.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_output_values.py::test_pgen_keeps_calls_without_alternate`
