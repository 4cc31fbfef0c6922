# L3: `withdraw -S` erases the samples of another column

**Found by** a model that tested part `ingest`. An R table with an unquoted date and time erased the samples of
column 2.

**Cause.** One extra cell in a quoted first row made the reader drop the first cell of every row as R's row name.
The dropped cell was compared with nothing, and later rows could have any length.

**Fix.** Row names need that extra cell in every row, and with spaces as separators no unquoted word other than a
number, a date or one of R's constants. The cell that would be the sample without row names is checked against the
store, so a table with two readings is refused. The same check now covers unnamed columns under a header, which ends
the case of the title `Samples,`. A short row is refused if its missing cell could precede a column that is read.

**Tests.** `test_withdrawal_table_columns_do_not_shift`; `SampleRowsThatMayBeShiftedAreRefused` and
`SamplesOfAnotherReadingAreReported` in `tests/unit/tables`.

**Options.** Refusing all row names is simpler, but they are the default of `write.table()`. Of 349 generated
variants of 8 sample, group and region tables, 246 gave the clean result before the table fixes and 245 after them.
The other one is a group table with three columns and no header (W18).

**Cost.** An R table with row names is refused if they, or the column before the samples, are other stored samples'
names.

**What failed.** A model that tested the fix found that an empty last column hid the row numbers of
`write.table(sep=",")`. A quoted empty cell now counts, and for an unquoted one the other reading is checked against
the store.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_withdrawal_table_columns_do_not_shift`
