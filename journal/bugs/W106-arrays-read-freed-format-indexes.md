# W106: Python's arrays read freed memory after a row filter and completed counts

Status: fixed. No release has it.

- **Found** by the promise check, whose Python client ended with SIGSEGV before the first fault.
- **Symptom.** A read of one batch crashed, or could return other cells, if `non_reference`, `apply_filters` or a shard dropped
  rows, and `info` named an AC, AN or AF that a record lacks.
- **Cause.** The fields of a `ColumnBatch` referred to the format indexes of the filtered sites. Completing the counts replaced those
  sites by a copy, and freed them. The VCF and BCF writers take the indexes from the current sites.
- **Fix.** `make_column_batch()` sets the references once, after the last replacement.
- **Test.** `test_filtered_rows_with_completed_counts_keep_their_cells`, in which glibc overwrites freed memory.
