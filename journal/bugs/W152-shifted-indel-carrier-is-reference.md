# W152: shifted indel carrier is reference

Status: fixed.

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
- **Beyond 200 bases.** No rule without a reference genome is exact at every distance, so the safe one applies: a fitting allele counts until a REF base of the
  sample's batch ends the repeat. `DistantShiftSearch` reads those sites with a scan of its own, and only for a row whose block shows no such base. Towards earlier
  sites the row itself must be unaligned, or have a completing part. Towards later ones it must lie in a shift range of the manifest, which an ingest collects,
  the maintenance leader measures for a stored batch, and a query finds by itself until then. A match makes only its carriers missing.
- **Options there.** A longer context costs every indel of every query, and has no bound. One flag per batch would be set in nearly every real batch, and so scan
  again at most edges of blocks and for most listed indels. Making the whole batch missing needs no calls, but loses AF where no selected sample is a carrier.
  The records of other batches would refute more shifts, but a cell must not depend on them (W187).
- **Cost there.** In 9 real joint calls, split into 2 to 5 carrier-only batches, `count` changed none of 14,634 rows, of which 1,460 change the length.
  In Hail's thinned file of 849 alleles, one sample is now missing for `17084762 T>TA`, which so has no AF: it carries `17081341 A>AT` and `17084762 T>A`, and the file has no
  record in between. `test_joint_call_in_batches` lists that cell. Only a limit of the distance would keep it, and any limit is wrong for some reference.
  Sparse batches with many complex or unaligned alleles lose more. Two random ones had 50,000 records each, 700 bases apart, and a fifth of their indels were such alleles.
  351 rows lacked AF in place of 71, with 14,996 indels. `count` took 3.4 to 3.6 s in place of 0.53 to 0.66 s, and for one batch 0.53 to 0.60 s in place of 0.32 to 0.40 s,
  in three alternating runs on an overloaded machine. Batches of
  8087d17c and ea4b495a are not measured again, so their queries always read the sites of whole contigs first. Like `structural_starts`, the ranges outlast an erasure.

Tests:

- `tests/cluster/test_allele_spellings.py::test_carrier_of_a_complex_allele_is_not_reference_for_its_shifted_indel`
- `tests/cluster/test_allele_spellings.py::test_only_an_allele_that_fits_the_repeat_may_be_shifted`
- `tests/cluster/test_allele_spellings.py::test_indel_and_snp_are_not_reference_for_an_equal_indel`
- `tests/cluster/test_allele_spellings.py::test_indel_may_shift_through_a_repeat_of_any_length`
- `tests/cluster/test_allele_spellings.py::test_complex_allele_may_have_a_distant_indel_as_its_part`
