# S77: A hidden header line returned at a restart, for a long name or one with a comma

Status: open. The lines that returned stay hidden, and FILTERs and keys are renamed.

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
- **Third fix.** The name stayed in the ID of an INFO or FORMAT key and of an `##ALT` line. A key is now renamed like a FILTER, in the manifest that clients receive and in the
  store's list of keys, and the ALT line is omitted. Hiding the key instead would lose the other samples' values. A sample named `DP` or `EUR` renames nothing: a name of up to
  3 capitals does not count in such an ID, and the keys that queries interpret by a longer name keep it.
- **Cost of that.** The key has another name in each batch, so a row of several batches has several FORMAT keys for it, and lacks the INFO key.
- **Remainder.** The name stays in a contig's name, and in a record's symbolic allele. Both are the remaining samples' data: rows, regions, shards and freezes are matched by them across batches,
  and with users' own files, so a new name would change their calls' identity. A refusal at ingest would reject assemblies with contigs such as `HG002#1#chr1`, and help no stored batch.
  Neither was built. `status` also lists an undecided INFO key by its former ID, which `--keep-info` needs. `test_identifier_of_a_contig_names_no_withdrawn_sample` is expected to fail.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_header_lines_stay_hidden_after_the_batch_is_withdrawn`
- `tests/cluster/test_withdrawal_remains.py::test_identifier_of_a_filter_names_no_withdrawn_sample`
- `tests/cluster/test_withdrawal_remains.py::test_identifier_of_a_key_names_no_withdrawn_sample`
