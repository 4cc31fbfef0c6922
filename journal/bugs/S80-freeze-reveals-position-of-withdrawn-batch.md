# S80: freeze reveals position of withdrawn batch

Status: open.

- **Found by** a model that tested the part `access`.
- **Symptom.** A freeze's shards tell the exact position of a withdrawn batch's variant.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** privacy. **Promise:** WDR7; "What remains" does not list the site density.
- **Trigger:** a patient's batch has one record on a contig, or all within 64 bases, in a small store. It is frozen, withdrawn and erased.
- **Result:** a bisection with `view --freeze F --shard 1/2 -r ...` finds chr7:117559590. `GetSiteDensityRequest`, which has no audit line, returns the stored bounds.
- **Cause:** `add_span_edges` (src/model/site_density.cc) rounds to 1/64 of the span, which is 1 for a short one, against the intent of its comment.
- **Right:** a least unit, such as 65,536 bases, and a row in "What remains".

**Test,** which runs `tests/reproducers/access/freeze_reveals_position_of_withdrawn_batch.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
