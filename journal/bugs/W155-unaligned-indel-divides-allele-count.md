# W155: unaligned indel divides allele count

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** An unaligned indel divides its AC unless the ingest declared `reference` (the rest of W90).
- **Fix.** None has been tried. It needs records at an unbounded distance after the row.

## The report

Its causes come from reading the code.

- **Script, entry:** `unaligned_indel_divides_allele_count.py`; W90
- **Trigger and result:** `103 T>TT` beside `100 A>AT`, with `--unlisted reference` only in the query: two rows of AF 0.25, no warning. Documented
- **Runs:** 2 of 2
- **Cause; right behavior:** The alignment is checked only for a declaration at ingest. Warn in every ingest

**Test,** which runs `tests/reproducers/known/unaligned_indel_divides_allele_count.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
