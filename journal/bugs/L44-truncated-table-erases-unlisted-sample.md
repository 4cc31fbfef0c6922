# L44: a truncated table withdrew an unlisted sample

Status: fixed.

- **Found by** a model that tested the operator's tools.
- **Symptom.** A CSV file of 3 columns was cut inside its last name, S123. `withdraw -S` erased S1.
- **Cause.** A row may lack its last cells, and a file its last newline. Together they are the sign of a truncation.
- **Fix.** Every table refuses a last row that has one cell and no line terminator, if its header or another row has several columns.
  A regions file cut inside a contig's name selected a whole other contig in the same way.
- **Rejected.** Requiring the last newline: Excel and many editors omit it.
- **Tests.** `test_truncated_table_erases_no_unlisted_sample`, also with `--pipe`; `TableTruncatedInItsFirstColumnIsRefused`.
- **Limit.** A cut in the last column, as in a list of one column, leaves a valid file. `withdraw` lists the samples at its prompt.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_truncated_table_erases_no_unlisted_sample`
