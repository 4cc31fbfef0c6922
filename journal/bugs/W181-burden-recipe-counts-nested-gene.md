# W181: the burden recipe counts a nested gene's variants

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** A carrier of a stop codon in a gene inside an intron was listed for the outer gene.
- **Cause.** The `grep` ignored the column Gene, and `--gene` selects by position.
- **Fix.** The recipe filters by Gene or SYMBOL, with the terms of W180.
- **Rejected.** Gene alone: in real output it has Ensembl's ID, not the symbol.
- **Cost.** None.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_burden_recipe_omits_the_variants_of_a_nested_gene`
