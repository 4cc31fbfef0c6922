# W103: earlier annotations, and stores without contig lengths, are not fully checked

Status: open.

These remain of [W98](W98-region-file-selects-other-records.md).

| Symptom | Cause | Option |
|---|---|---|
| `--gene` selects other positions with an annotation that 0.2.0 or earlier imported, if it is of another assembly or joined copies | Only the intervals were stored. A partial annotation may have no gene beyond its contig or over 2.5 Mb | Refusing every earlier annotation also stops the right ones, such as those of `tests/fixtures` |
| A file that states hg19 selects positions of batches that have `assembly=GRCh38` and no lengths | The store's assembly is known only from its lengths | **Fixed:** it is derived from each batch's `##contig` and `##reference` lines, and returned with the contigs |

- **Second model.** A store that named T2T-CHM13 accepted a file with the lengths of GRCh37. That is fixed.
- **Test.** The expected failure of `tests/python/test_region_files.py`.
