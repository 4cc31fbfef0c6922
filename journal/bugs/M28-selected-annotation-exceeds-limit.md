# M28: `view --info=CSQ` of many batches exceeded its least limit

Status: fixed.

- **Found by** a model that reviewed the fix of M24.
- **Symptom.** With 80 annotated batches, the query named a least limit of 85M, and took 158 MiB.
- **Cause.** The estimate counted the stored site bytes only if every INFO key was read.
- **Fix.** It counts them too if a selected key is a String, other than those of alleles and loci.
- **Test.** `test_selected_info_key_fits_limit`.
- **Cost.** A short text key beside a long annotation has the least limit of all of INFO, because keys have no stored sizes.

**Regression tests.**

- `tests/cluster/test_site_memory.py::test_selected_info_key_fits_limit`
