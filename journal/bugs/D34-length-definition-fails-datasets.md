# D34: An unselected withdrawal fails a dataset whose batch merely defines FORMAT/LEN

- **Found by** the model that tested the part `redaction`. It is a regression of the fix of S15.
- **How it showed.** Every chunk raised "a selected sample or batch has been withdrawn", which was false.
- **Cause.** The digest of the selected samples included the withdrawn sample count of each batch that defines LEN.
- **Fix.** A dataset pins that count only if a record that it scanned when it was opened has LEN, and the error names the spans.
- **Test.** `test_length_dataset_is_readable`.
- **Option not taken.** Split rows are not exempt: from reading `has_unknown_coverage`, their AF may depend on a stored span.
- **Cost.** One search of each block's FORMAT table at the opening; not timed.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_length_dataset_is_readable`
