# W132: a row that begins with `#` is dropped as a comment

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** A weight was lost if its first, unused cell was `#NV`, or `#2` in a data frame.
- **Cause.** Only seven English spreadsheet errors were exempt from the rule for comments, and a data frame was written as a file.
- **Fix.** Errors are recognized by their form. Any other comment that parses as a row is refused. A row that was commented out before its
  contig or ID stays a comment, since neither begins with `#`. A data frame has no comments. `tests/unit/tables/generated_tables_test.cc`
  changes generated tables of every kind.
- **Cost.** A row that was commented out before a label needs `##`.

Tests:

- `tests/cluster/test_variant_meaning.py::test_no_weight_is_lost_or_shifted`
- `tests/cluster/test_variant_meaning.py::test_weights_as_users_save_them`
- `tests/python/test_variant_frames.py::test_frame_of_weights_has_no_comments`
