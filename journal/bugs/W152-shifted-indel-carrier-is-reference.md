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
- **An indel and a SNP,** found by a reviewing model. A carrier of `100 AGAT>A` and `107 A>G` was `0/0` for the equal `104 GATA>G`. Two left-aligned indels differ in one
  base only at the later one's padding base, which determines the SNP. A sample that carries both parts is missing; a new field of a count request marks them.
  Marking either part alone needs no such field, but would take AF from rows where no sample has both. Every indel's context now starts 200 bases before it, so a
  listed indel reads those records too. That was not timed.
- **Remainder.** The script passes, also with `--long`. A shift of over 200 bases is not seen. No rule without a reference genome is right at every
  distance: two references give one pair of records opposite answers. The safe rule searches on until a record of the batch ends the repeat. In a sparse batch, that is a further
  scan for nearly every indel, and it takes AF from indels whose next record is a fitting allele at any distance. It was not built.

Tests, of which the last is expected to fail:

- `tests/cluster/test_allele_spellings.py::test_carrier_of_a_complex_allele_is_not_reference_for_its_shifted_indel`
- `tests/cluster/test_allele_spellings.py::test_only_an_allele_that_fits_the_repeat_may_be_shifted`
- `tests/cluster/test_allele_spellings.py::test_indel_and_snp_are_not_reference_for_an_equal_indel`
- `tests/cluster/test_allele_spellings.py::test_indel_may_shift_through_a_repeat_of_any_length`
