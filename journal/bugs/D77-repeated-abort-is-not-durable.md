# D77: a repeated `--abort` was acknowledged without its records

Status: fixed.

- **Found by** a model that tested the write path.
- **Symptom.** The first abort failed with its event on 3 machines. The repeat exited with 0, and after a recovery `--commit` published the
  parts.
- **Cause.** The repeat found no parts, and nothing replicated the event.
- **Fix.** A coordinator replicates the events before it answers that a batch with an abort event has no parts.
- **Cost.** One listing of the records in that case.

**Regression tests.**

- `tests/fault/test_replaced_catalogs.py::test_repeated_abort_needs_its_records`
