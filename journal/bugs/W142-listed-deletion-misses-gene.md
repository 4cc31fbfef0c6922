# W142: with a variant list, `--gene` drops a deletion of the gene's first bases

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The burden test lost the carriers of `1000 CATG>C` for a gene from 1001.
- **Cause.** Only POS, the padding base, was compared with the regions.
- **Fix.** A listed variant is in every region that it overlaps.
- **Cost.** None.
- **Rejected.** With that rule, `score -r` would count a deletion in two adjacent regions. So there a weight belongs to the region with the
  first base that it changes, and the other region warns. `score --gene` takes every overlap.

Tests:

- `tests/cluster/test_variant_meaning.py::test_listed_deletion_is_in_each_gene_that_it_overlaps`
- `tests/cluster/test_variant_meaning.py::test_shards_and_regions_add_up`
