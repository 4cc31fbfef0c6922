# W112: a batch without a selected sample changes FILTER, QUAL and INFO

Status: fixed.

- **Found by** a model that compared answers with bcftools and plink2.
- **Symptom.** With a variant list or `--all-sites`, a patient's PASS becomes LowQual, and QUAL 3 becomes 5000.
- **Cause.** `RecordBuilder` merged the site columns of all sources of the row.
- **Fix.** QUAL, FILTER and INFO come from the sources with a selected sample. The others add only ID, END, SVLEN and SVTYPE.
- **Cost.** A row that only unselected batches list has no QUAL, FILTER or annotation in INFO.

Tests:

- `tests/cluster/test_row_sources.py::test_unselected_batch_changes_no_site_column`
