# L7: A decimal-comma locale truncates ingested floats

**Found by** a model that tested part `clients`. Python's `ingest()` stored AF=2.5e-06 as 2.

**Cause.** htslib and two of the ingest's own checks call `strtod`, which follows the locale of the process.

**Fix.** `CLocaleScope` gives the thread the C locale while it inspects or parses lines or headers. The locale of
the process does not change. Column names and contig names are converted to lower case with the classic locale.

**Tests.** `test_ingest_keeps_floats_in_comma_locale`; `tests/python/test_locale.py` has
FORMAT values, an undeclared AF and an overflow.

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_ingest_keeps_floats_in_comma_locale`
