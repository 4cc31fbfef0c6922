# W202: a PGEN doubles a haploid call on an autosome

Status: fixed.

- **Found by** a model that tested the connectors.
- **Symptom.** With the calls `1` and `0/0`, plink2's frequency was 0.5, and that of `count` 0.33.
- **Cause.** A PGEN has no ploidies, and only chrX, chrY and chrM were checked.
- **Fix.** On any other contig and in the PARs, a row with both haploid and diploid calls fails the export, unless `--allow-ploidy-conflicts` is given.
- **Cost.** One more pass over each row's bits, which was not timed.

Tests:

- `tests/cluster/test_pgen_ploidy.py::test_haploid_call_beside_diploid_ones_on_an_autosome_needs_a_decision`
