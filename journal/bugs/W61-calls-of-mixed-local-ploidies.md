# W61: `calls` of an LGT batch fails where ploidies differ between tiles

A model that tested the fixes for alleles found it. A haploid and a diploid carrier in different tiles gave "a tile's calls
do not fit the request or the other tiles".

**Cause.** A GT from LGT had the width of its tile's selected samples, and `CallsReader` needs one shape per record.

**Fix.** The calls operator pads it to the greatest ploidy that the record's stored LGT shape has room for.

**Test.** `test_calls_of_lgt_may_differ_in_ploidy_between_tiles` in `tests/cluster/test_call_fields.py`.

**Cost.** One more copy of such a GT; not measured.
