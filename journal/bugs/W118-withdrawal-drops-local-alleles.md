# W118: a withdrawal removes LAA from a batch with GT

Status: fixed.

- **Found by** a model that tested derived cells.
- **Symptom.** After the withdrawal of a record's only carrier, the record has LAD without LAA, and split views of the other
  samples fail for good.
- **Cause.** `is_omissible_field()` protected the LA and LAA of `CallFields`, which are set only for a batch that defines LGT.
- **Fix.** `CallFields::local_allele_lists` has them for every batch. The reader ignores the mark that an earlier erasure put on
  them; the tiles still have their cells.
- **Cost.** None.

Tests:

- `tests/cluster/test_row_sources.py::test_withdrawal_keeps_the_local_alleles`
- `tests/cluster/test_stored_declarations.py::test_ambiguous_block_and_erased_local_alleles`
