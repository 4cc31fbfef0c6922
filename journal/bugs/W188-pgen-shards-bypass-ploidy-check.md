# W188: the parts of a PGEN export bypass the ploidy check

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** With males diploid on chrX and called on chrY, the whole export was refused, but merged shards, or merged exports of each chromosome, had AF 0.167 for 0.25 on chrX.
- **Cause.** Each part inferred SEX from its own calls, and plink2 merged NA and 1 to 1.
- **Fix.** A shard, and an export of regions or listed variants, takes SEX only from the table of `-S` and the stored ploidies. So all parts agree, and the one with
  the conflict fails. Stored calls of any ploidy on chrY, without diploid ones on chrX, show a male.
- **Cost.** The export of chrY alone from such a batch needs `--allow-ploidy-conflicts` or a column SEX. So does a part with haploid calls on chrX, or calls on chrY, of a batch without stored ploidies.
- **Rejected.** No SEX makes plink2 count a sample twice on chrX and once on chrY, so no merge can be right. Naming chrX `XY` would change every test on it.

Tests:

- `tests/cluster/test_pgen_ploidy.py::test_shards_do_not_hide_a_conflict_between_chromosomes`
- `tests/cluster/test_pgen_ploidy.py::test_batch_with_diploid_males_shows_no_sex_on_chromosome_x`
