# W16: An empty FORMAT Float is stored as 0

**Found by** a model that tested part `ingest`. `1/1::30` returned as `1/1:0:30`.

**Cause.** htslib 1.16 parses an empty Float as 0, and the scan for unusual values did not look for empty ones.

**Fix.** That scan flags every empty value, and `rewrite_line` writes `.` for an empty Float before htslib sees it.

**Tests.** `test_empty_float_is_missing`; `EmptyNumbersAreMissing`.
`UnusualValuesAreFoundAtEveryOffset` listed `1,,2` and the empty cell as ordinary, which was the bug, and now lists
them as unusual.

**Cost.** A line with an empty value is copied and checked value by value, as lines with an exponent are.

**Regression tests.**

- `tests/cluster/test_input_values.py::test_empty_float_is_missing`
