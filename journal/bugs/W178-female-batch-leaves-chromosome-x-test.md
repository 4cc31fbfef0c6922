# W178: a batch of only females silently leaves every chrX test

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** `plink2 --glm` tested 100 of 200 samples on chrX.
- **Cause.** Their SEX is NA, because many callers write males as diploid too, and plink2 needs it on chrX.
- **Fix.** An export with rows of chrX warns with the number of samples without SEX, in the CLI and in Python. A column SEX of the `-S` table supplies
  it.
- **Rejected.** Taking diploid samples without chrY for females is wrong for a batch whose caller wrote males as diploid and omitted chrY.
- **Cost.** None.

**Regression test.**

- `tests/cluster/test_pgen_ploidy.py::test_batch_of_females_gets_a_warning_until_its_sex_is_stated`
