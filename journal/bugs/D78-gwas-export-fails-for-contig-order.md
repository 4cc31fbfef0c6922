# D78: the GWAS export's merge fails for another contig order, or one shard

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** plink2 ended with "Non-concatenating --pmerge-list is under development", as for hg19, whose first contig is chrM.
- **Cause.** Shards were cut in the store's order and then sorted one by one. plink2 also refuses a list of one file, and contigs such as chrUn
  without an option.
- **Fix.** PGEN shards are cut in plink2's order, so they concatenate to the whole PGEN. The script copies a single shard, allows other contigs, and
  keeps the column FID, which the merge dropped.
- **Rejected.** Splitting each shard by contig in the script takes a plink2 run per contig.
- **Cost.** In such a store, PGEN shards have other boundaries and another digest than those of other formats.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_gwas_export_merges_any_contig_order_and_a_single_shard`
