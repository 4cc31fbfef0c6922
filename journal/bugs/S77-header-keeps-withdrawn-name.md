# S77: A hidden header line returned at a restart, for a long name or one with a comma

Status: open. The lines that returned stay hidden, and a FILTER is renamed.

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
- **Second fix.** A name also stayed in a FILTER's ID, as in `ID=<a,alice>` or `ID=low_alice`. Records refer to it by its index, so it is renamed, after the batch and that index.
  Replacing only the name would join two filters, and a hash of the ID would let a reader test guesses. PASS is never renamed, nor is an ID for a number of up to 6 digits, as in `DP<10`.
- **Cost of that.** The other samples' records show the new ID, which differs between batches. `-f` with the former one is refused ([W221](W221-renamed-filter-shifts-filters.md)).
- **Remainder.** The name stays in the ID of an INFO or FORMAT key, a contig or an ALT allele. Queries select by those, batches are merged by them, and an allele's is in the records.
  A sample named `X` or `DP` must not rename them. No fix has been built. `test_identifier_of_a_key_names_no_withdrawn_sample` is expected to fail.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_header_lines_stay_hidden_after_the_batch_is_withdrawn`
- `tests/cluster/test_withdrawal_remains.py::test_identifier_of_a_filter_names_no_withdrawn_sample`
