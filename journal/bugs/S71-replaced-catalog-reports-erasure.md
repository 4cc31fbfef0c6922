# S71: a replaced catalog reported a pending erasure as complete

Status: fixed.

- **Found by** a model that tested the catalog under faults.
- **Symptom.** 4 voters ran behind a partition after a recovery. `status` got their answer, without the withdrawal and with `is_complete`.
- **Cause.** Each handler had to check the epoch lease itself, and those of the maintenance leader did not.
- **Fix.** Both dispatchers check the lease before any final answer, and so does `recover-catalog` before it reports no change. `status`
  without a lease is marked `is_unconfirmed` and claims no erasure, and the client prefers any confirmed one.
- **Rejected.** Refusing `status` too: it is the command that names the absent members.
- **Cost.** With fewer than 4 members of the record set, `status` takes 10 s longer, and the steps of a running ingest are retried.

**Regression tests.**

- `tests/fault/test_replaced_catalogs.py::test_replaced_voters_answer_nothing`

The first version of this fix also checked the lease a second time after the reads that scans need. `test_overloaded_servers_fail_no_scan[default]` then failed
1 scan of 80 in both of two runs, on nodes whose access list had not been confirmed. Those reads are now exempt, since each has checked the lease when it read its snapshot.
