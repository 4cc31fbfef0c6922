# D100: the ID that a PGEN gives a symbolic allele selects nothing, or too much

Status: fixed.

- **Found by** a model that tested the fixes of earlier bugs.
- **Symptom.** `chr1:100:A:<DEL>:900` was in no batch, and a row of `plink2 --glm` with it selected both deletions of that POS.
- **Cause.** The suffix `:END` of W182 was not parsed.
- **Fix.** It is, also in the ID column of a table with positions.
- **Regression,** found by a model that tested the fix. A suffix that is no END made a row with a position miss its record. One below POS is now no END, and
  the record with that very ID matches whatever its end.
- **Remainder,** found by another model. SVLEN did not choose among two `<INS>` of one POS, and a column `svlen` was ignored. Both count now; an insertion without SVLEN matches only if none has the length.
- **Regressions of that,** found by a reviewing model. The column's value was taken for the span, so a deletion whose SVLEN is not END − POS was missed, and `60.0` from pandas was no length.
  It is now compared with the record's own SVLEN.
- **Not changed.** A PGEN tells such insertions apart by a counter, which depends on the exported rows and so names none. The ID without it selects all of them, like any
  `CHROM:POS:REF:<INS>`, and `score` refuses it.
- **Cost.** An entry whose SVLEN differs from the stored insertion's is now missing.

Tests:

- `tests/cluster/test_variant_meaning.py::test_number_alone_and_length_of_an_insertion`
- `tests/cluster/test_variant_meaning.py::test_id_of_a_pgen_names_one_symbolic_allele`
- `tests/cluster/test_variant_meaning.py::test_suffix_of_an_id_need_not_be_its_end`
