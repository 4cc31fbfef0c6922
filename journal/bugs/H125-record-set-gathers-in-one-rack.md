# H125: a staggered power cut moved the record set into one rack

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** Three of 7 racks lost power 8 s before the others. The catalog did not start without the largest rack, which then had 5
  members.
- **Cause.** `select_members` filled the set from the live machines, whatever their racks.
- **Fix.** With 7 or more registered racks that are not drained, an absent member stays before a rack gets a fourth.
- **Rejected.** The same rule for 2 to 6 racks: after one lost rack, 3 more machines would stop the catalog.
- **Cost.** While 3 or more of those racks are down, the set can have fewer than 7 live members. Draining the absent machines ends that.

**Regression tests.**

- `tests/unit/catalog/record_set_test.cc::RecordSet.KeepsAnAbsentMemberBeforeOneOfSevenRacksGetsAFourth`
