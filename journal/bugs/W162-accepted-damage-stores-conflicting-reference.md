# W162: after `accept-damage`, a conflicting REF gives wrong calls

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** REF=C is stored beside a damaged batch with REF=A. After its restore, each homozygote is derived as reference for
  the other REF.
- **Cause.** Only the ingest compared REF, and it cannot read lost sites.
- **Fix.** A query that derives cells compares the REF of the rows at one position, and fails with the names of both batches.
- **Cost.** One comparison per row that shares its position.
- **Options.** A check in the restore misses chunks that return with their disks.

Tests:

- `tests/cluster/test_repeated_acknowledgment.py::test_conflicting_reference_beside_accepted_damage_derives_no_cell`
