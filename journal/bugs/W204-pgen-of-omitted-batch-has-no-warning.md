# W204: a PGEN has no warning for an omitted batch

Status: fixed.

- **Found by** a model that tested the derived cells.
- **Symptom.** A PGEN gave no warning where `-f` left a batch out for an overlapping record, although `count` has no AF there.
- **Cause.** `check_pgen_row()` tested only for a batch outside its callable regions.
- **Fix.** It warns for every cause of an undefined AF: also for carriers of an overlapping allele, unknown ploidies and untested alleles.
- **Cost.** A PGEN with `--no-info` also evaluates the derivations that find omitted carriers.

Tests:

- `tests/cluster/test_pgen_ploidy.py::test_row_without_a_frequency_gets_a_warning`
