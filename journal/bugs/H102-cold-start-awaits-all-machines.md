# H102: After a power cut, 4 absent machines stopped all service

Status: fixed.

- **Found by** a model that tried the store as an operator.
- **Symptom.** With 4 of 40 machines off after a power cut, no scan worked until `admin recover-catalog --allow-incomplete`, although every cell was readable. The error named no machine.
- **Cause.** Any 4 machines could hold the only records of the last event, so a cold start awaited all but 3 of them.
- **Fix.** The records are on a [record set](../record-set.md) of 7 to 12 machines in different racks, and only that set is awaited. The refusal names its absent members.
- **Options.** See that entry.
- **Test.** `tests/cluster/test_record_set.py`, and `catalog_simulation_test`.
- **Cost.** A running catalog needs 4 members, where any 4 machines sufficed.
