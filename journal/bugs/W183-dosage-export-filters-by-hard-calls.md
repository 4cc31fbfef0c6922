# W183: the GWAS export filters dosages by their hard calls

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** 134 of the 1,353 variants that `plink2 --maf 0.01` keeps in a real imputed file were omitted.
- **Cause.** The bounds count GT, but DS replaces GT in a PGEN.
- **Fix.** A PGEN with DS refuses the bounds, and names the remedy. `gwas_export.sh` exports dosages without them, and filters with plink2.
- **Rejected.** Bounds on DS would be a second frequency in every operator. VCF and BCF keep the bounds: they have GT beside DS, and equal bcftools.
- **Cost.** The shards of a dosage export have all rows until they are merged.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_gwas_export_filters_by_the_dosages`
