# S57: another batch's header keeps a short numeric name in a JSON list

Status: open.

- **Found by** a model that reviewed the fix of [S54](S54-quoted-attribute-keeps-numeric-name.md).
- **Symptom.** After `withdraw 4711`, another batch kept `{"samples": ["4711"]}`, the same attribute in escaped JSON, and `sample 4711: contaminated`.
  The sample's own batch hides them, and so does any batch for a name that is not a number of up to 6 digits.
- **Cause.** `is_sample_argument` knows neither a plural key with a list, nor a backslash or colon after the value.
- **No fix was built,** for lack of time to review one.
- **Test.** `finals/quoted_attribute_keeps_numeric_name.py --nested`, which is expected to fail.
