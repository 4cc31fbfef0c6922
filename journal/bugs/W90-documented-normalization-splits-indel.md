# W90: the documented normalization gave one indel two rows

Status: fixed.

- **Found by** a model that tested the clients, with freebayes calls of 3 simulated batches.
- **Symptom.** After the `bcftools norm -f` of the delivery page, 25 indels among 902 rows of `count` appeared twice. `--unlisted reference` refused
  all 3 files, and advised the same command.
- **Cause.** The page said that multiallelic records may stay. bcftools trims such a record as a whole, so `21 ACGCT ACGCCGCT,AAGCT` becomes
  `22 C CGCC,A`. That insertion is not left-aligned, and the base that would align it is gone.
- **Fix.** The page and the refusal name `bcftools norm -m- -f` for such records. The store cannot align them itself, because it has no reference genome.
- **Rejected.** Refusing such indels in every ingest would also refuse the files of users who only read stored rows.
- **Test.** `test_documented_normalization_gives_one_row`, also with `--variants-only`, runs the page's command.
- **Cost.** With `-m-`, the freebayes batches had each allele once and every AC of the raw files, but a lower AN in 53 of 877 rows.
  bcftools 1.16 does not split LGT correctly, so the page advises `-m-` only for such callers.

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_documented_normalization_gives_one_row`
