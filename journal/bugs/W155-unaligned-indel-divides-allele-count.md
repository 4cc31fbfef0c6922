# W155: unaligned indel divides allele count

Status: fixed.

- **Found by** a model that tested the part `known`.
- **Symptom.** `103 T>TT` beside `100 A>AT`, with `--unlisted reference` only in the query, gave two rows of AF 0.25 for 0.5. Batches with reference
  blocks had the same fault. It is the rest of W90.
- **Cause.** Only an ingest with `--unlisted reference` checked the alignment. A query took each spelling's carriers as reference for the other.
- **Fix.** In the context of [W152](W152-shifted-indel-carrier-is-reference.md), a carrier of the same indel is missing if the later spelling is not
  left-aligned, so neither row has an AF. Those carriers may be copies, so a bound of AC or AF decides only if it holds with and without them.
  It needs nothing from the ingest, and so holds for stored batches.
- **Second model.** It found that a batch among the row's sources was not examined: one that lists both spellings, or whose other indel a merged row
  joins. Such a row now has no AF. That is decided from the sites, so the range of a bound includes all alleles of that batch.
- **Cost.** That of W152. The allele keeps two rows.
- **Options.** A warning at the ingest does nothing for stored batches. Refusing each query over a batch with an unaligned indel needs a scan of
  all its sites, and refuses the files in which all batches spell such an indel alike.
- **Beyond 200 bases, and in one batch.** Both use the search of W152. A second list of the manifest has the ranges in which a batch may list both spellings, so a query of
  one batch needs no wider context, and scans again only there. It reads the other spelling's calls, and keeps AF if no selected sample carries it.
  Without a bound, the stored rows of a single batch stay its records, as in bcftools.

Tests:

- `tests/cluster/test_allele_spellings.py::test_indel_in_two_spellings_has_no_frequency`
- `tests/cluster/test_allele_spellings.py::test_batch_that_lists_both_spellings_gives_no_frequency`
- `tests/cluster/test_allele_spellings.py::test_merged_row_has_no_frequency_if_a_joined_batch_respells_its_indel`
- `tests/cluster/test_allele_spellings.py::test_stored_rows_of_undeclared_batches_with_both_spellings_have_no_frequency`
- `tests/cluster/test_allele_spellings.py::test_only_an_allele_that_fits_the_repeat_may_be_shifted`
- `tests/cluster/test_allele_spellings.py::test_indel_may_shift_through_a_repeat_of_any_length`
- `tests/cluster/test_allele_spellings.py::test_query_of_one_batch_with_both_spellings_has_no_frequency`
- `tests/cluster/test_allele_spellings.py::test_distant_spelling_is_missing_beside_the_other_rules`
- `tests/cluster/test_stored_declarations.py::test_stored_batches_have_their_distant_spellings`
