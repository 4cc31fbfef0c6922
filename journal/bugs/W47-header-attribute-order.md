# W47: `-f` and `--info` miss a header line whose first attribute is not ID

A model that tested the part `connectors` found it. `-f PASS,q10` dropped the q10 row, and `--info DP` gave `.`.

**Cause.** `find_dictionary_index` searched for the text `##KIND=<ID=name,`.

**Fix.** It parses the candidate lines. As in htslib, a quote or a square bracket now encloses an attribute value only
at its start.

**Tests.** The regression test below; `tests/unit/matrix/dictionary_index_test.cc`.

**Cost.** None known.

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_header_attribute_order_is_irrelevant`
