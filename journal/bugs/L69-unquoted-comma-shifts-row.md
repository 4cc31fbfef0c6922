# L69: an unquoted comma beside an empty last cell shifts a row

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** Under `relatives,sample_id,comment`, the row `P2,P3,P1,` erased P3. The weight `0,75` was scored as 0.
- **Cause.** The reader removed empty last cells until the row had the length of the header.
- **Fix.** It removes them only if the other reading is impossible: the last column needs a value, or no used column can shift, or every row
  has as many tabs. `withdraw` accepts no other cell count. `tests/unit/tables/generated_tables_test.cc` changes generated tables of every
  kind.
- **Cost.** A CSV file whose rows, but not whose header, end with a comma is refused if its last column is unused.
- **Rejected.** Accepting any table whose rows all have the same count fails for a single row, and for a decimal comma in every row.

Tests:

- `tests/cluster/test_withdrawal_lists.py::test_shifted_row_withdraws_nobody`
- `tests/cluster/test_variant_meaning.py::test_no_weight_is_lost_or_shifted`
