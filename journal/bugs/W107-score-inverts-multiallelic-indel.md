# W107: `score` inverts the weight of a multiallelic indel

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** For `rs1 CAA C,CA`, the weight `rs1 CA` counted the other alleles. 51 of 194 alleles of a real file were scored wrongly.
- **Cause.** A lone effect allele was compared with the trimmed alleles of each split row.
- **Fix.** It is compared with the record's own REF and ALT, also for `--variants-file` and `.bim` files. REF covers every ALT allele,
  symbolic ones and those that trimming moves included.
- **Cost.** A weight of REF is refused as ambiguous if some batch lists such a moved allele apart from the others.
- **Rejected.** Falling back to the trimmed alleles would score entries that plink2 skips. It remains only for a SNP that is given by
  position.
- **Second report.** A model that tested the fix found that a call of `<NON_REF>` counted as REF, because that allele has no split row. Its copies are now subtracted in the record itself.

Tests:

- `tests/cluster/test_variant_meaning.py::test_effect_allele_is_spelled_as_in_its_record`
- `tests/cluster/test_variant_meaning.py::test_effect_allele_at_a_position_is_spelled_as_in_its_record`
- `tests/cluster/test_reference_weights.py::test_unspecified_allele_is_not_the_reference`
