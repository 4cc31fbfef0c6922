# L24: a recovery read the one copy of a record that lacked its content

**Found by** a model that tested the records on the nodes.

**Symptom.** A recovery dropped the gene annotation, or failed with "no live node holds its manifest", although 6 of the
7 copies had the content.

**Cause.** A top-up takes the content from the present catalog. After a later import or batch withdrawal that content is
gone, even if the later event is never acknowledged. `read_events` read only the first holder's copy.

**Fix.** A recovery reads every listed copy, takes the one with content, and counts the others as missing, so its top-up
brings the complete ones back to 7. It repeats its listing if a holder does not return its copy. Two coordinators write
one record to the same nodes, so a short copy could also overwrite a complete one; a node now keeps the longer one.

**Tests.** The regression test below; `RecordPlacementTest.TheOnlyCompleteCopyIsReadAndReplicated`;
`RecordStoreTest.EventRecordIsNotReplacedByACopyWithoutContent`.

**Cost.** A recovery transfers each record 7 times instead of once, in parallel.

**Regression tests.**

- `tests/fault/test_recovery_durability.py::test_recovery_skips_copy_without_content`
