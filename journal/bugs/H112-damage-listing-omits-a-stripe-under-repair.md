# H112: the damage listing omits a stripe that maintenance has just changed

Status: fixed.

- **Found by** a cluster test, which failed in 7 of 70 runs.
- **Symptom.** After a killed `backup restore --damaged-only`, the next one exited with 1: "it was lost during the restore; run it again". Nothing had been
  lost. For the same reason, `list-damage` could omit chunks, and the restore could exit with 0 while some were unreadable.
- **Cause.** A chunk that an inventory lacks counts as lost only if that inventory is later than the stripe's record. Each restored chunk starts a job, which
  writes the record twice. If that happened after the listing's refresh had begun, all lost chunks of the stripe counted as readable. A temporary log line
  showed a margin of 3 for an unreadable stripe. The erasure, which was the first guess, has no part in it.
- **Fix.** The listing keeps the catalog from before its refresh. A chunk with the same node, version and generation in both records is lost if the inventory lacks it.
  Every page of the listing now refreshes the inventories.
- **Check.** The test then passed 70 runs in a row. Before those, one run failed with "maintenance has found no machine for it" while its host could start no more threads; its logs were not kept.
- **Rejected.** Waiting until no stripe is unconfirmed never ends during a large repair or erasure. Listing again in the client leaves `list-damage` wrong.
- **Remainder.** `status` had the same mistake: [W169](W169-status-counts-lost-stripe.md).

**Regression tests.**

- `DamageAssessment.LossOutlastsARecordThatIsLaterThanTheInventories`
- `tests/cluster/test_damage.py::test_lost_store_is_restored_without_a_machine_and_then_erased`
