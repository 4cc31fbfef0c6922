# W187: other batch makes deletion carrier reference

Status: open.

- **Found by** a model that tested the part `connectors`.
- **Symptom.** Another batch's spelling makes a homozygous carrier of a deletion `0/0` at a SNP inside it.
- **Fix.** None has been tried. By reading, the proposed one changes the AN that `test_split_cohort.py` requires.

## The report

Its causes come from reading the code.

- **Promise:** SEL8 (a sample's `0/0` does not depend on who else is selected), MAT11, MAT18. Script: `other_batch_makes_deletion_carrier_reference.py`.
- **Trigger:** batch 1 has `1000 ACGT>A` with `1/1`, batch 2 has `1002 G>C`, and batch 3 lists that SNP inside `1000 ACGT>A,ACCT`. Batch 3 need not have a selected sample if the query has `--variants` or `--all-sites`.
- **Result:** for the same three samples, `-r chr1:1002` gives `./.`, AN=4 and AF=0.25, and `--variants chr1:1002:G:C` gives `0/0`, AN=6 and AF=0.167, in `view` and `count`. So the ingest of an unrelated batch changes a finished cohort's frequency.
- **Cause:** `AbsenceResolver::add_source` (src/matrix/absent_cells.cc) adds every source record's unnormalized POS to `record_positions_`. `compare_alleles` then sets `shares_position` for the deletion, and `resolve_by_other_records` applies rule 2, which ignores `overlapping_alleles`.
- **Right:** decide rule 2 for a split row from its normalized allele alone.

**Test,** which runs `tests/reproducers/connectors/other_batch_makes_deletion_carrier_reference.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
