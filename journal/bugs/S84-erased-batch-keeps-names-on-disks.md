# S84: A withdrawn batch's manifest stayed in the commit records after its erasure

Status: open. It is fixed but for etcd's write-ahead log.

- **Found by** a model that tested the part `known`.
- **Symptom.** With `is_complete`, a withdrawn batch's sample names and header were in 7 commit records, in those of its parts, and in etcd's log.
- **Cause.** No record was ever rewritten, and a recovery compares the manifests of withdrawn batches.
- **Fix.** A node's inventory lists the manifests and part descriptions in its records. For a withdrawn batch or an aborted attempt they count as
  chunks that await deletion, so the same check, delay, retries and status apply, also to a machine that returns and to earlier withdrawals. The node
  replaces the content by its digests and the names' hashes, which is all that a recovery and `withdraw` compare. The event and its digest stay.
- **Review.** A model found [L95](L95-erasure-deletes-description-of-new-parts.md), [H158](H158-full-disk-blocks-erasure-of-record.md), and that the first commit of an
  omitted and restored batch kept its manifest. The withdrawal of the restored batch now erases that too.
- **Second fix.** A record that was already damaged when its node started stayed, and so did the temporary file of an interrupted write. The inventory now lists the damaged records' names,
  which the leader finds among the catalog's events, and a node removes temporary files when it starts.
- **Undone.** Counting every damaged record outside the catalog as a copy of an erased manifest removed those too. A model then showed that it deleted all 7 intact copies of a withdrawal during a temporary
  read error, after a forced recovery. Deleting only after a wrong checksum is untried.
- **Rejected.** Sending the records' names from the catalog: the records of another history have other names.
- **Cost.** A new field in the event record, the inventory and the deletion request, and 7 rewritten files per batch and part. A forced recovery that has
  lost a batch's withdrawal now leaves that batch out, even if chunks of it remain.
- **Remainder.** etcd's write-ahead log keeps the manifest until its segment is recycled, which takes 64 MB of later writes per segment and a snapshot.
  etcd has no call that purges it. The same holds for the former block ends of [S44](S44-manifest-keeps-withdrawn-length.md).
  A damaged record of a history that no recovery has merged stays too: no catalog knows its attempt, and it may be the only evidence of that history.

**Tests,** which are expected to fail. The second runs `tests/reproducers/known/erased_batch_keeps_names_on_disks.py`:

- `tests/cluster/test_withdrawal_remains.py::test_erasure_removes_a_damaged_record_of_an_unmerged_history`
- `tests/reproducers/test_open_bugs.py::test_promise_holds`

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_erasure_removes_the_manifest_from_the_records`
- `tests/cluster/test_withdrawal_remains.py::test_erasure_removes_the_manifest_of_an_omitted_attempt`
- `tests/cluster/test_withdrawal_remains.py::test_erasure_removes_unreadable_copies_of_the_manifest`
- `RecordStoreTest.ErasedContentSurvivesRestartsAndCopiesWithoutContent`
