# H135: a dead disk's former label counts as a rack

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** The racks were renamed while one disk was dead. When its machine stopped, the former label became an eighth rack, k rose, and every ingest was refused.
- **Cause.** A machine without a live node took the label of its last node.
- **Fix.** It takes the label of its most recently written node record.

**Regression tests.**

- `tests/fault/test_rack_capacity.py::test_dead_disk_does_not_keep_the_former_label`
