# W177: the `.psam` loses FID and SEX

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** A `.fam` file with tabs and equal FID and IID, or a table with `SEX` and `sex`, gave `0` and `NA`.
- **Cause.** The first was read as a plain list, since column 1 had stored names. For the second, the error was discarded.
- **Fix.** The shape identifies a `.fam` file, and a repeated column is refused where it is used.
- **Cost.** None.

Tests:

- `tests/cluster/test_sample_tables.py::test_psam_has_the_stated_family_and_sex`
- `tests/cluster/test_sample_tables.py::test_fam_file_has_any_number_of_phenotypes`
