# D105: `check-stop` approved a stop that failed a running ingest

Status: fixed.

- **Found by** a model that tested placement.
- **Symptom.** An ingest had chosen 8 slots on 11 machines, and recorded no stripe yet. After a drain, `check-stop` approved 3 more machines, and the ingest failed without them.
- **Cause.** The check took a running ingest's width from its recorded stripes alone.
- **Fix.** The transaction that admits a writer also stores its width, until the attempt ends.
- **Rejected.** A field of the batch record: each part has its own width, and the record is copied into events.
- **Cost.** One more key per running ingest and width.

**Regression tests.**

- `tests/fault/test_rack_losses.py::test_check_stop_counts_an_ingest_without_stripes`
