# D78: the GWAS export's merge fails for another contig order, or one shard

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** plink2 ended with "Non-concatenating --pmerge-list is under development", as for hg19, whose first contig is chrM.
- **Cause.** Shards were cut in the store's order and then sorted one by one. plink2 also refuses a list of one file, and contigs such as chrUn
  without an option.
- **Fix.** PGEN shards are cut in plink2's order, so they concatenate to the whole PGEN. The script copies a single shard, allows other contigs, and
  keeps the column FID, which the merge dropped.
- **Remainder, found by a second model and fixed.** The merge still failed for a shard boundary between two unplaced contigs, or between X and PAR2.
  plink2 concatenates only shards that follow an order of its own. The script now gives it each shard's rows numbered on one contig, and concatenates
  the `.pvar` files itself, so the result has the rows of the whole PGEN in their order.
- **Rejected.** Sorting the other contigs by name would not help at PAR2. Splitting each shard by contig in the script takes a plink2 run per contig.
- **Cost.** In such a store, PGEN shards have other boundaries and another digest than those of other formats.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_gwas_export_merges_any_contig_order_and_a_single_shard`
- `tests/python/test_analysis_recipes.py::test_gwas_export_merges_shards_at_any_contig_boundary`
