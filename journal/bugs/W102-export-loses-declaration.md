# W102: an export lost `--unlisted` and `--callable`

Status: fixed.

- **Symptom.** An exome batch was exported, withdrawn, and ingested with `--unlisted reference`. Its samples became reference outside the targets,
  which halved an AF. No command showed the declaration.
- **Cause.** Only the manifest held it.
- **Fix.** `batches --json` and `list_batches()` show it. The header of a whole batch's export has the policy, the site count and every range.
  `ingest` adopts them without options, and refuses options that widen them. It stores none of these lines, so no later export has stale ones.
- **Options.** A digest of the ranges is smaller, but neither restores them nor allows a subset. Adopting `reference` for any file with the lines would turn the
  sites that `bcftools view` removed into reference calls, hence the site count. Region queries and shards get no lines, because each would carry all ranges.
- **Test.** `tests/cluster/test_exported_declarations.py`.
- **Cost.** About 20 header bytes per range, by calculation.
