# W103: earlier annotations, and stores without contig lengths, are not fully checked

Status: fixed.

These remain of [W98](W98-region-file-selects-other-records.md).

| Symptom | Cause | Option |
|---|---|---|
| `--gene` selects other positions with an annotation that 0.2.0 or earlier imported, if it is of another assembly or joined copies | Only the intervals were stored. A partial annotation may have no gene beyond its contig or over 2.5 Mb | **Fixed:** refused on evidence, and otherwise until it is verified or confirmed |
| A file that states hg19 selects positions of batches that have `assembly=GRCh38` and no lengths | The store's assembly is known only from its lengths | **Fixed:** it is derived from each batch's `##contig` and `##reference` lines, and returned with the contigs |

- **Second model.** A store that named T2T-CHM13 accepted a file with the lengths of GRCh37. That is fixed.
- **Assembly.** 13 well-known genes have starts that differ by 96 kb or more between GRCh37 and GRCh38. Each start was compared with public sources.
  Three of them near both positions but at neither mean a third assembly; no real T2T annotation was tried.
- **Copies.** A gene with an Ensembl identifier, or from a file that gave contig lengths, is one copy. SMN1 or SMN2 over 500 kb shows joined copies,
  as any gene over 2.5 Mb does.
- **What cannot be decided.** A BED gene of 900 kb and two GTF copies 900 kb apart stored the same bytes, and a panel may have none of the 13 genes.
  The first attempt served those with a warning, which still returned wrong rows. They are now refused. `genes confirm` is the migration for a store whose
  file is gone; it overrides no evidence. A store that states no assembly has nothing to compare, as for a new import. Refusing genes on every
  contig stopped a right annotation in `tests/fixtures`, so the assembly matters only for a gene on a human chromosome.
- **Test.** The last four of `tests/python/test_region_files.py`.
