# W145: a data frame of variants ignores END, and loses multiallelic rows and breakends

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** A singleton `<DEL>` from `count()` also selected a common one at the same POS.
- **Cause.** Python joined four columns to a text, and no reader used END.
- **Fix.** A frame goes through the parser of files, which matches a symbolic allele's END, SVLEN and ID.
- **Cost.** Python converts every column of the frame to text.

Tests:

- `tests/cluster/test_variant_meaning.py::test_end_tells_structural_variants_apart`
- `tests/python/test_variant_frames.py::test_frame_selects_its_own_rows`
