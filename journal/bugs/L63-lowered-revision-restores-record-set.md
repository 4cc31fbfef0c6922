# L63: a lowered etcd revision let a former leader restore a superseded record set

Status: fixed. No release had it.

- **Found by** the catalog simulation, when it reset the leader's term at each cold start ([the record set](../record-set.md)).
- **Symptom.** A cold start could await only a superseded set, and serve without an acknowledged event.
- **Cause.** Machine lists compared by etcd's revision. After a start with 4 old voters, a list that a former leader wrote late, or to few nodes, exceeded the new leader's.
- **Fix.** A change first reserves its revision on a write quorum, and then confirms its leader's term, so every later leader finds the reservation and exceeds it.
  A list without a change keeps its revision, and so needs no quorum.
- **Options,** not built. A count of changes ahead of the revision leaves a conflict between two concurrent successors. A watermark before each list
  turns every lowered revision into a recovery, and fails on full disks and before the first event.
- **Tests.** `FindsAnUnlistedChangeWhenNoVersionIsReserved` and `FindsAnUnlistedChangeWhenAnUnchangedSetRaisesItsRevision` each remove one rule from the simulation.
  `test_change_of_the_set_exceeds_a_reserved_revision` checks the reservation on real processes.
- **Cost.** A change reads and writes one more record on every node.
