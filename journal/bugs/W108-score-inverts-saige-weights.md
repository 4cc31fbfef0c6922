# W108: `score` inverts every weight of a SAIGE result

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The ranking of all samples was reversed.
- **Cause.** `Allele1` was always the effect allele. For SAIGE it is `Allele2`.
- **Fix.** The other columns must show the producer: `AC_Allele2` or `AF_Allele2` for SAIGE, `ALLELE0` for regenie and BOLT-LMM, and
  `MarkerName` with `Direction` for METAL. Any other `Allele1` is refused, as is `A1` beside only the frequency of allele 2.
- **Cost.** Such a table needs the column name `effect_allele`.

Tests:

- `tests/cluster/test_variant_meaning.py::test_numbered_alleles_follow_their_producer`
