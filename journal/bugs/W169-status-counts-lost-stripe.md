# W169: `status` and `check-stop` count a lost stripe as readable

Status: fixed.

- **Found by** a model, from the limit that [H112](H112-damage-listing-omits-a-stripe-under-repair.md) stated.
- **Symptom.** While maintenance rebuilt other chunks of an unreadable stripe, `status` at times had the full margin, and `check-stop` exited with 0.
- **Cause.** A chunk that an inventory lacks counted as lost only if that inventory was as recent as the whole record, which each job writes twice.
- **Fix.** The leader keeps for each chunk the revision that gave it its node, version and generation, and compares the inventory with that. All of its assessments use it.
- **Cost.** 320 bytes of the leader's memory for each stripe of 20 slots.

**Regression tests.**

- `DamageAssessment.LossOutlastsARecordThatIsLaterThanTheInventories`
