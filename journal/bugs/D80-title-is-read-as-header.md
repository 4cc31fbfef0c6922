# D80: a title is read as the header or as data, and a first row as the header

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** `Variant list` and `Table 2` failed the file, as did a first row with the cell `SNP`.
- **Cause.** The first line with the name of a column was the header, and a number in word 2 or 4 was a position.
- **Fix.** A header with spaces or one column is provisional until a row follows. A title ends the search only if it has a contig or
  alleles, and a row with those is no header. `tests/unit/tables/generated_tables_test.cc` changes generated tables of every kind.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_weights_as_users_save_them`
- `tests/cluster/test_variant_meaning.py::test_lists_as_users_save_them`
- `tests/cluster/test_variant_meaning.py::test_list_with_several_variants_per_line_is_refused`
