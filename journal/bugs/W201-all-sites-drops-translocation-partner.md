# W201: `--all-sites` drops the partner of an unselected batch's translocation

Status: fixed.

- **Found by** a model that reviewed the fix of W112.
- **Symptom.** Two `<TRA>` alleles become equal lines without CHR2 and POS2. No release had this.
- **Cause.** Only END, SVLEN and SVTYPE were taken from unselected batches.
- **Fix.** A row that only they list also gets the keys that identify its allele: those of a partner breakend and of a repeat.
- **Cost.** None.

Tests:

- `tests/cluster/test_row_sources.py::test_unselected_batch_gives_the_partner_of_a_translocation`
