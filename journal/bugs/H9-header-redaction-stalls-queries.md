# H9: With a header line per sample, many withdrawals make queries time out

**Found by** the models that tested the parts access and catalog.

**How it showed.** With 150,000 `##SAMPLE` lines and 60,000 withdrawn samples, a lookup failed after 30 s.

**Cause.** Each line was searched for each name, in every plan until one had cached the result.

**Fix.** The delimited substrings of a line are looked up in a hash table, once per withdrawal, when the index is built. That lookup
now took 1 s.

**Test.** The regression tests below. **Cost.** That of [S7](S7-header-names-withdrawn-sample.md).

**Regression tests.**

- `tests/cluster/test_withdrawal_limits.py::test_queries_succeed_after_large_withdrawal`
- `tests/cluster/test_withdrawal_limits.py::test_sample_header_lines_do_not_time_out_scans`
