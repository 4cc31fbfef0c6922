# S54: another batch's header kept `{"sample": "4711"}`

Status: fixed.

- **Found by** a model that reviewed the fix of [S52](S52-read-group-keeps-numeric-name.md).
- **Symptom.** That line, `sample='4711'` and `(sample:4711)` outlived the withdrawal of 4711.
- **Cause.** Only one character could link a key with its value, and single quotes and parentheses ended no value.
- **Fix.** Any run of spaces, quotes, colons and equal signs links them, and those characters end a value. A count "per sample" is no name.
- **Review.** The first version no longer hid `4711(1).bam`, which is corrected. [S57](S57-json-list-keeps-numeric-name.md) remains.
- **Test.** `test_quoted_attribute_loses_numeric_name`.
- **Cost.** As for S52.

**Regression tests.**

- `tests/cluster/test_header_redaction.py::test_quoted_attribute_loses_numeric_name`
