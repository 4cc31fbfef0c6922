# W99: group labels were split or joined silently

Status: fixed.

- **Symptom.** `count --groups` took `North,Coast`, which is two groups for `bcftools +fill-tags -S`, as one label. `case` and `Case` were two groups.
- **Cause.** Each cell was one label, compared by its bytes.
- **Fix.** An unquoted cell between tabs or spaces is a comma-separated list. Labels with one normal form are refused, also in a Python mapping.
  The normal form keeps signs and the punctuation between digits, so `A+` and `A-`, or `1.5` and `15`, stay distinct.
- **Options.** Splitting at every comma would cut R's `(40,50]` and `Asian, other` into two groups each, so those are refused unless quoted.
  Joining the spellings would be a guess: `AA` and `Aa` can be two genotypes.
- **Test.** `tests/cluster/test_sample_tables.py`.
- **Cost.** One normalization for each of at most 1,024 labels. Not measured.
