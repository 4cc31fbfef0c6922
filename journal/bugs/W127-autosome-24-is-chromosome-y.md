# W127: another species' autosome `24` is read as chrY

Status: open. A header whose lengths or numbers show the species is read correctly.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** For cattle, `score` halved its terms, and samples with few calls left a defined AF.
- **Cause.** 23 and 24 were always PLINK's codes.
- **Fix.** The other contigs of the header decide. The zones that an earlier release recorded for such an autosome are ignored.
- **Remainder, found by a second model and fixed.** With exactly 24 autosomes, as in medaka, no number or length of 23 to 26 showed the species. The lengths
  of 1 to 22 now do. And each header was judged alone, so a batch that declared only `24` lost its samples with few calls in a store of 29 autosomes.
  A scan now adds the store's numbered contigs to such a batch's manifest.
- **Remainder.** A header of 1 to 24 without lengths, or with lengths that PLINK could have written for a human cohort, is the same as PLINK's, and is read so.
  Nothing in such a file tells them apart, so a fix needs a declaration or a refusal of PLINK's own files. `test_autosome_24_without_lengths_counts_twice` is expected to fail.
  A later batch that declares `Z` also changes the meaning of `26`.
- **Cost.** PLINK's header for a human panel is misread if each of its 22 autosomes has its last variant between 5 and 100 Mb. So is the code 23 of
  another species with exactly 22 autosomes.

Tests:

- `tests/cluster/test_contig_identity.py::test_autosome_of_another_species_is_no_sex_chromosome`
- `tests/cluster/test_contig_identity.py::test_lengths_show_a_species_with_24_autosomes`
- `tests/cluster/test_contig_identity.py::test_other_batch_shows_that_24_is_an_autosome`
