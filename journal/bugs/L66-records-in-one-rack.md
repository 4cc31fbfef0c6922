# L66: all copies of a record were in one of 2 racks

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** With 2 racks of 10, the loss of one after `wait` lost 4 of 40 batches, whose chunks were all readable.
- **Cause.** The record set had 9 members in one rack and 3 in the other, and a record's 7 holders were chosen without regard to racks.
- **Fix.** A record gets further copies until 3 are outside any one rack, or all writable machines there have one. Acknowledgments and the
  maintenance leader add them to existing records too, and `wait` runs that audit.
- **Rejected.** A set of 4 and 3 members, which all hold each record: the running catalog would tolerate 3 absent members instead of 8.
- **Cost.** Up to 3 more copies of each record, where one rack has 5 or more members.

**Regression tests.**

- `tests/cluster/test_rack_records.py::test_each_record_has_copies_in_both_racks`
