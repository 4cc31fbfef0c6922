# W152: shifted indel carrier is reference

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** One batch has `104 C>TG` after a run of T, and another spells that haplotype as `100 A>AT` and `104 C>G`. A homozygote of the first
  was `0/0` for the insertion. With a run of over 32 bases the converse failed too. It is the rest of W104.
- **Cause.** An indel's context ended at the next position, and that of a complex allele started 32 bases before it.
- **Fix.** Both reach 200 bases. A carrier of a later complex allele that starts with the shifted indel is missing and omitted. A record of its own batch
  whose first base does not fit the repeat ends the search; those of other batches do not, since a cell must not depend on them.
- **Cost.** With several batches, a block waits for the rows of 200 further bases, but decodes them only up to the last complex or unaligned allele.
  A region or listed variant with an indel in its last 200 bases reads the records of up to 200 bases after it, and locates its sites a second time.
- **Options.** Giving every indel all 200 bases in the frequency probe made it read 64 to 92% of the cells of `test_frequency_probe.py`, which
  requires under half. The probe now keeps only the records that decided.
- **Remainder.** The script passes, also with `--long`. A shift of over 200 bases is not seen. No rule without a reference genome is right at every
  distance: two references give one pair of records opposite answers, and the safe one would take AF from each indel that has a fitting complex
  allele anywhere later on its contig. A reviewing model also found that a carrier of `100 AGAT>A` and `107 A>G` is `0/0` for the equal plain deletion
  `104 GATA>G`. No fix of that has been tried.

Tests, of which the last two are expected to fail:

- `tests/cluster/test_allele_spellings.py::test_carrier_of_a_complex_allele_is_not_reference_for_its_shifted_indel`
- `tests/cluster/test_allele_spellings.py::test_only_an_allele_that_fits_the_repeat_may_be_shifted`
- `tests/cluster/test_allele_spellings.py::test_indel_may_shift_through_a_repeat_of_any_length`
- `tests/cluster/test_allele_spellings.py::test_deletion_and_snp_are_not_reference_for_an_equal_deletion`
