# D26: A later batch's contig length is lost

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** The header had `##contig=<ID=chr1>`, and `contig_length` was -1.
- **Cause.** The merged header kept the first line of each contig.
- **Fix.** The first line with a length replaces one without.
- **Test.** The regression test below.

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_output_has_contig_length_of_later_batch`
