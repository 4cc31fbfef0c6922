# W188: PGEN shards bypass the ploidy check

Status: open.

- **Found by** a model that tested the clients.
- **Symptom.** With males diploid on chrX and called on chrY, the whole export was refused, but the merged shards had AF 0.167 for 0.25 on chrX.
- **Cause.** Each shard inferred SEX from its own calls, and plink2 merged NA and 1 to 1.
- **Fix.** A shard takes SEX only from the table of `-S` and the stored ploidies, so all shards agree, and the one with the conflict fails. Stored
  calls of any ploidy on chrY, without diploid ones on chrX, now show a male, as exported ones did.
- **Cost.** A batch without stored ploidies needs a column SEX for shards with haploid calls on chrX, or calls on chrY.

**Remainder.** Shards are fixed. One export with `-r` for each chromosome still infers SEX from its own calls, and their merge has the same wrong AF.
`tests/reproducers/connectors/pgen_contig_exports_bypass_ploidy_check.py` shows it, and its test is expected to fail.

**Regression test.**

- `tests/cluster/test_pgen_ploidy.py::test_shards_do_not_hide_a_conflict_between_chromosomes`
