# W184: the GWAS export merges shards from before and after a withdrawal

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** The merged PGEN had the withdrawn sample.
- **Cause.** plink2 joins files with different samples, and the script compared nothing.
- **Fix.** The script stops unless all shards have one snapshot digest and one `.psam` file.
- **Cost.** None.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_gwas_export_refuses_shards_across_a_withdrawal`
