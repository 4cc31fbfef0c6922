# W152: shifted indel carrier is reference

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** A carrier of a shifted indel is reference (the rest of W104).
- **Fix.** None has been tried. It needs records at an unbounded distance after the row.

## The report

Its causes come from reading the code.

- **Script, entry:** `shifted_indel_carrier_is_reference.py`; W104
- **Trigger and result:** `104 C>TG` against `100 A>AT` with `104 C>G`: a run of 3 bases makes a homozygote `0/0` for the insertion. With `--long` the converse fails too
- **Runs:** 3 of 3
- **Cause; right behavior:** The insertion's context ends at the next position; `kPrecedingContextLength`. Examine the following records too

**Test,** which runs `tests/reproducers/known/shifted_indel_carrier_is_reference.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
