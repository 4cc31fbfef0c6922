# W127: another species' autosome `24` is read as chrY

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** For cattle, `score` halved its terms, and samples with few calls left a defined AF.
- **Cause.** 23 and 24 were always PLINK's codes.
- **Fix.** The other contigs of the header decide. The zones that an earlier release recorded for such an autosome are ignored.
- **Cost.** None.

Tests:

- `tests/cluster/test_contig_identity.py::test_autosome_of_another_species_is_no_sex_chromosome`
