# H137: rack labels undid `admin accept-damage`

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** After labelling, every ingest was refused again for the same lost chunks.
- **Cause.** Any later revision of a node's record counted as a new disk, and a label rewrites that record.
- **Fix.** The record keeps the revision that registered its disk.
- **Cost.** A new field in the node record.

**Regression tests.**

- `tests/cluster/test_rack_records.py::test_labels_keep_accepted_damage`
