# W109: outside `--callable`, only the batches with a carrier count

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** Ten exome batches share a BED file, and one lists a singleton 20 bases outside it. AF is 0.025 for 0.0025, and
  `calls --max-af 0.01` omits the carrier.
- **Cause.** `Absence::kUnlisted` stood both for a fixed site list, which is unbiased, and for a carrier-only batch outside its
  callable regions, which counts only if it has a carrier.
- **Fix.** The second case is `Absence::kUncallable`. It makes AF undefined, and adds the batch's alleles to
  `AbsentSamples::omitted_allele_count`. The frequency filter computes the range from AC / (AN + omitted) to AC / AN, decides if
  both ends agree, and otherwise fails with the remedy. A PGEN with such a row gives a warning.
- **Cost.** A bound of AF fails at a rare allele outside the regions that all selected batches share, until the query gives those
  regions or bounds AC. The alleles that lose their AF are counted in [W111](W111-common-snp-inflates-frequency-of-deletion.md).
- **Options.** Leaving out every batch that is not callable there, also one with a carrier, gives an unbiased AF but hides called
  carriers from AC. Keeping AF where the listing batch is callable is still several times the joint call's if the other batches
  have reads there.

Tests:

- `tests/cluster/test_frequency_bias.py::test_allele_outside_callable_regions_has_no_frequency`
- `tests/cluster/test_frequency_bias.py::test_only_the_groups_with_omitted_samples_lack_a_frequency`
