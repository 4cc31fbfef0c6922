# W102: an export lost `--unlisted` and `--callable`

Status: fixed.

- **Symptom.** An exome batch was exported, withdrawn, and ingested with `--unlisted reference`. Its samples became reference outside the targets,
  which halved an AF. No command showed the declaration.
- **Cause.** Only the manifest held it.
- **Fix.** `batches --json` and `list_batches()` show it. The header of a whole batch's export has the policy, the site count and every range.
  `ingest` adopts them without options, and refuses options that widen them. It stores none of these lines, so no later export has stale ones.
- **Options.** A digest of the ranges is smaller, but neither restores them nor allows a subset. Adopting `reference` for any file with the lines would turn the
  sites that `bcftools view` removed into reference calls, hence the site count. Region queries and shards get no ranges, because each would carry all of them.
- **Test.** `tests/cluster/test_exported_declarations.py`.
- **Cost.** About 20 header bytes per range, by calculation.
- **A second model** exported 220,000 ranges that the release had stored. plink2 2.00a3.5 failed on the BCF with one line per contig, and with 20,000 ranges per line,
  but not with 5,000 or fewer; a line now has 1,000. Its VCF and PGEN were read, and an export after a withdrawal kept the ranges.
  Exports of regions, shards or some samples could still be widened, so they then recorded the policy and `##fidelis_callable=omitted`.
- **That still accepted any `--callable`,** also a wider one, and an export of several batches recorded nothing. Both now have a digest of each batch's
  ranges, and `ingest` accepts only equal ones. It thus refuses a subset too; the ranges themselves would add megabytes to each lookup in an exome.
