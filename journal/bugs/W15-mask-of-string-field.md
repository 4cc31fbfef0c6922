# W15: `--min-dp` masks every call when DP is a String

A model that tested the part `ingest` found it. DP=30 failed `--min-dp 10`, and an undeclared MIN_DP was ignored. The
model that tested `operations` found the same after an upgrade.

**Cause.** `FieldCells::read_number` read text as missing, and MIN_DP was no reserved key.

**Fix.** Text is parsed, for masks and for the GQ and DP that blocks give. Under a mask, text that is neither a number
nor `.` fails the query with the batch's name. A tile task that two sources refuse as unsupported ends the query with
that error, not with "no readable source". MIN_DP is reserved as an Integer.

**Tests.** The regression tests below; `tests/cluster/test_call_fields.py`;
`tests/cluster/test_stored_profiles.py`.

**Cost.** Masks parse a String field twice per cell. Numeric fields take the same path as before.

**Regression tests.**

- `tests/cluster/test_input_values.py::test_mask_applies_to_undeclared_key`
- `tests/cluster/test_release_upgrade.py::test_mask_applies_to_undeclared_depth`
