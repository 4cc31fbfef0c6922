# W176: plink2's frequency differs from `count` on chrY, and on chrX under its RefSeq name

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** `count` had AF 0.333 and plink2 0.5.
- **Cause.** plink2 counts a diploid call on chrY once, and takes `NC_000023.11` for a diploid contig.
- **Fix.** The export fails if chrY has both haploid and diploid calls, unless `--allow-ploidy-conflicts` is given. The `.pvar` has X, Y and MT for
  their accessions.
- **Cost.** Such exports need the option.

**Regression tests.**

- `tests/cluster/test_pgen_ploidy.py::test_mixed_ploidies_on_a_haploid_contig_need_a_decision`
- `tests/cluster/test_pgen_ploidy.py::test_refseq_accessions_get_the_names_of_plink2`
