# W131: a variant list loses all but the first entry of each line

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** `rs1 rs2 rs3` selected only rs1.
- **Cause.** Further cells were ignored.
- **Fix.** A list without a header is refused if a further cell has the form of a variant, or of an ID in column 1.
- **Cost.** Such a table needs a header.
- **Rejected.** Reading every cell, as plink2 does, would also select the proxies of a table `lead proxy`.

Tests:

- `tests/cluster/test_variant_meaning.py::test_list_with_several_variants_per_line_is_refused`
