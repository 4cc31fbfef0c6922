# W198: another batch makes a weight of REF unscorable

Status: fixed.

- **Found by** a model that tested the fix of W139, of which it is a regression.
- **Symptom.** `score` refused a weight of REF if another batch had two further ALT alleles there in separate records, or had any and the query had a frequency filter.
- **Cause.** The nodes sum row by row. That is wrong for a sample that is missing in only one of two records, and for a row that the filter drops, so both were refused.
- **Fix.** For such a batch a `JointTerm` fetches the records' calls, and the client scores the samples that are called in all of them. The filter
  judges a weight by its own row, before the weights of the rows are added up.
- **Cost.** The GT of those records crosses the network. Under a frequency filter, a block of sites with such a weight waits for its counts.
- **Rejected.** Derivations on the nodes tell carriers from non-carriers, but not one copy from two.

Tests:

- `tests/cluster/test_reference_weights.py::test_separate_records_of_another_batch_count_together`
- `tests/cluster/test_reference_weights.py::test_repeated_record_of_another_batch_counts_once`
- `tests/cluster/test_reference_weights.py::test_frequency_filter_tests_the_row_of_the_weight`
