# W42: A number with a leading zero is read as octal

**Found by** a model that tested part `known`. `--min-dp 010` kept a call with DP=9.

**Cause.** CLI11 converts integers with `strtoll` in base 0.

**Fix.** `parse_arguments` removes the leading zeros from the value of every integer option, sizes included, so no
option can be forgotten.

**Tests.** `tests/regression/known/leading_zero_is_octal.py`; `tests/cluster/test_option_values.py`.
