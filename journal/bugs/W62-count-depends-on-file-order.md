# W62: `count` of LEN blocks depends on the order of a batch's files

**Found by** a model that tested the later fixes. `count` differed from `view --split-alleles` where a FORMAT/LEN block reached
from one file into another that was ingested first, or where each file had several contigs.

**Cause.** The second fix of [W49](W49-samples-inside-length-blocks.md) named a derivation's LEN records by a range of
site keys. Those follow the order of the input, not of the positions, so a range lacked records or had those of another contig.

**Fix.** A range is now a pair of indexes into a list in row order. A derivation runs on a node only if all records of its
range are in that node's task.

**Tests.** `test_count_is_independent_of_file_order`, and `test_staggered_blocks_cross_site_groups_and_tiles` with
shuffled files.

**Cost.** One hash table entry per LEN record of a count. The fields of `LengthRange` have another meaning on the wire.

The finder's oracle, which had shown the bug in 6 of 10 seeds, found no mismatch in seeds 1 to 9.

**Regression tests.**

- `tests/cluster/test_length_block_counts.py::test_count_is_independent_of_file_order`
