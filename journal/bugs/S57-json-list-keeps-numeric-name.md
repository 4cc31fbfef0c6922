# S57: another batch's header keeps a short numeric name in a JSON list

Status: fixed.

- **Found by** a model that reviewed the fix of [S54](S54-quoted-attribute-keeps-numeric-name.md).
- **Symptom.** After `withdraw 4711`, another batch kept `{"samples": ["4711"]}`, the same attribute in escaped JSON, and `sample 4711: contaminated`.
  The sample's own batch hides them, and so does any batch for a name that is not a number of up to 6 digits.
- **Cause.** `is_sample_argument` knows neither a plural key with a list, nor a backslash or colon after the value.
- **Fix.** A number is a name like any other, so each line that has it as a token is hidden. The lists of words, options and file
  extensions are deleted: S42, S52 and S54 had each extended them, and no list can be complete. An escape sequence such as `\t` or `%20`
  also ends a token.
- **Cost.** Withdrawing a sample named `30` hides unrelated lines with that number, such as a threshold or a date.
- **Test.** `test_number_is_hidden_wherever_it_is_a_token`, and the former expected failure. Three tests that expected such numbers to stay
  no longer do.
- **A second model** withdrew samples `1` and `2` from a store of the release. JSON lists were hidden, and `##fileformat`, `Number=1` and the BCF stayed valid.

**Regression tests.**

- `tests/cluster/test_header_redaction.py::test_quoted_attribute_loses_numeric_name`
