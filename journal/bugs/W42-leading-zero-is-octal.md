# W42: A number with a leading zero is read as octal

**Found by** a model that tested part `known`. `--min-dp 010` kept a call with DP=9.

**Cause.** CLI11 converts integers with `strtoll` in base 0.

**Fix.** `parse_arguments` removes the leading zeros from the value of every integer option, sizes included, so no
option can be forgotten.

**Tests.** `test_leading_zero_is_not_octal`; `tests/cluster/test_option_values.py`.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_leading_zero_is_not_octal`
