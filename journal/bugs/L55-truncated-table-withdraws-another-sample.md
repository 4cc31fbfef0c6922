# L55: a truncated sample table withdrew another person

Status: fixed.

- **Symptom.** `S2,\nS12,\n` was cut to `S2,\nS1`, and `withdraw --yes -S` erased S1. So did a plain list, and a table whose last column held the samples.
- **Cause.** The reader suspected a truncation only if an earlier row had text in a second cell.
- **Fix.** Every table refuses an unterminated last row that has one cell of several, empty ones included, or fewer cells than every earlier row.
  `withdraw`, the only destructive command that reads a table, also refuses any unterminated last line whose name is a prefix of another stored sample's.
  Python's `withdraw()` takes names and no file.
- **Options.** Refusing every unterminated line was rejected: editors and `"\n".join()` write such files.
- **Limit.** A name that was cut from that of a withdrawn or never stored sample is not detected, because the store cannot list those names.
- **Test.** `tests/cluster/test_sample_tables.py`, and `TableTruncatedInItsFirstColumnIsRefused`.
- **Cost.** `withdraw` lists the samples once if the last line is unterminated. Not measured.
- **A second model** confirmed the limit, which is now [L60](L60-name-cut-from-an-unlisted-name.md).
