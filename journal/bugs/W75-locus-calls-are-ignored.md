# W75: A monomorphic locus's calls are ignored inside its span

- **Found by** the model that tested the part `redaction`. It is a regression of the fix of W71.
- **How it showed.** At another batch's SNP inside the locus, its no-call was 0/0 with `--unlisted reference`, and its 0/0
  was missing with `--unlisted missing`.
- **Cause.** The locus's evidence ended with its REF instead of at END.
- **Fix.** It ends at END, and rule 3 applies to a row that the locus covers completely. A partial overlap still follows rule 5.
- **Test.** `test_locus_calls_apply_inside_its_span`.
- **Cost.** One more test per overlapping record; not timed.

**Regression tests.**

- `tests/cluster/test_repeat_loci.py::test_locus_calls_apply_inside_its_span`
