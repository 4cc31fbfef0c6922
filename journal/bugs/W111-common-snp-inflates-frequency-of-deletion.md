# W111: the carriers of a common SNP are missing at a deletion around it

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** In 1000 Genomes in 4 batches, chr7:137900034 `CAG>C` has AN 2,238 instead of 6,404, and a defined AF.
- **Cause.** Every allele that overlaps a row made its carriers missing, but only in the batches that lack the row.
- **Fix.** A substitution removes no base, so its carrier is reference for an indel or a structural variant. A SNP's carrier is
  also reference for an MNP of which the batch lacks a part. The carriers of other overlapping alleles stay missing, and AF is
  then undefined, with the range of [W109](W109-allele-outside-callable-has-inflated-frequency.md). So is it where `-f` removes a
  batch for an overlapping record. The omitted alleles are the difference to a second derivation without overlapping alleles,
  which every path and every earlier node can evaluate.
- **Cost.** Such rows take two derivations. No allele of the real joint calls in carrier-only batches lacked an AF before. Now 420
  of 6,109 do in 1000 Genomes (25 batches; it has a `<CN0>` of 12,820 bases), and in 7 batches 1 of 849 in hail_joint_100s_chr22,
  7 of 115 in cyvcf2_joint_189s_chr1 and 0 of 17 in glow_joint_2535s_chr20. The guide's bounds (`--max-af 0.01` with and without
  masks, `--min-af 0.05`, `--min-af 0.01:minor`) decide every row of the four. `rare_variants.sh` filtered by INFO/AF, and so
  would have dropped 415 of the 5,483 rare alleles of 1000 Genomes in 25 batches. It uses `--max-af` now, and lists all of them.
- **Options.** Making a deletion's carrier `0/0` at a SNP inside it gives the AN of the real joint calls, but reports a base that
  the sample lacks. Widening the range by the omitted samples that may be carriers was built, and dropped: with few samples, that
  range contains most bounds.

Tests:

- `tests/cluster/test_frequency_bias.py::test_carrier_of_a_snp_is_reference_for_a_deletion_around_it`
- `tests/cluster/test_frequency_bias.py::test_filtered_overlapping_record_leaves_no_frequency`
- `tests/cluster/test_frequency_bias.py::test_filtered_record_of_another_allele_leaves_no_frequency`
