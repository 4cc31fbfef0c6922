# W48: `calls` and Arrow invent phase prefixes

**Found by** the model that tested the part connectors.

**How it showed.** For VCF 4.4 that bcftools 1.16 had converted, `view` returned `0|1` and `calls` returned `/0|1`.

**Cause.** The first phase bit of such a batch has no meaning, as its manifest says. `write_call_cell` did not check that.

**Fix.** It takes the batch's `has_phase_prefixes`, for both the TSV and Arrow.

**Test.** The regression test below. **Cost.** None measured.

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_calls_add_no_phase_prefixes`
