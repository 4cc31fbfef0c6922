# S77: A hidden header line returned at a restart, for a long name or one with a comma

Status: open. The lines that returned stay hidden.

- **Found by** a model that tested the part `known`.
- **Symptom.** `Doe,Jane`, or a name of 129 bytes, was withdrawn, and then her batch. Another batch's line with that name stayed hidden until the
  coordinators restarted, and then returned for good.
- **Cause.** Only the hash remains, and the search assumed at most 128 bytes without `=`, `,` or `"`.
- **Fix.** The search hashes every delimited substring of up to 128 bytes, so earlier stores and backups need no change for those. The sizes of longer
  names are in `BatchRecord.long_name_sizes`, which recoveries, backups and restores carry. For an earlier store, the maintenance leader derives them
  from the commit's record.
- **Rejected.** A size per hash: every list of hashes would need a parallel one, and the search needs only the set of sizes.
- **Cost.** A new field in the batch record. In a store that has withdrawn a batch with withdrawn samples, a header's search hashes more substrings.
  A backup that only version 0.3.0 has written lacks the long sizes, until the next `create`.
- **Remainder.** In `##FILTER=<ID=<a,alice>,...>` htslib reads the name as part of the ID, which a definition keeps, because the records refer to it. No fix has been tried.
  `test_identifier_of_a_definition_names_no_withdrawn_sample` is expected to fail.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_header_lines_stay_hidden_after_the_batch_is_withdrawn`
