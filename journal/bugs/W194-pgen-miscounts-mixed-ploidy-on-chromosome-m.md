# W194: plink2's frequency differs from `count` on chrM with mixed ploidy

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** With a haploid and a diploid batch, `count` had AF 0.333 and plink2 0.5.
- **Cause.** The export recorded ploidies only on chrX and chrY.
- **Fix.** It checks chrM as it does chrY (W176).
- **Cost.** Such exports need `--allow-ploidy-conflicts`.

**Regression test.**

- `tests/cluster/test_pgen_ploidy.py::test_mixed_ploidies_on_a_haploid_contig_need_a_decision`
