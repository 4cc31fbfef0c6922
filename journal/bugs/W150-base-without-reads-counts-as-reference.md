# W150: base without reads counts as reference

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** A base without reads counts as reference in a gVCF with one record per base (the rest of W92).
- **Fix.** None has been tried. It needs a flag in the manifest, a probe for stored batches, and a depth mask for records with `ALT=.` alone.

## The report

Its causes come from reading the code.

- **Script, entry:** `base_without_reads_counts_as_reference.py`; W92
- **Trigger and result:** `ALT=.`, `0/0`, DP=0 without END: AN 6 instead of 2. With `--rgq` also under a header of GenotypeGVCFs that has `<NON_REF>`
- **Runs:** 3 of 3
- **Cause; right behavior:** `select_coverage_fields` guesses from the header. Derive nothing from an `ALT=.` call with depth 0

**Test,** which runs `tests/reproducers/known/base_without_reads_counts_as_reference.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
