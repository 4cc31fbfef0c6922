# W105: an export of several batches lost `--unlisted missing`

Status: fixed.

- **Symptom.** Two array batches were exported together, and ingested with `--unlisted reference`. Their samples became reference at every
  untested site, although the export of either batch alone is refused. Without options the new batch was undeclared, so its records
  served rule 2 for alleles that no array had tested.
- **Cause.** W102 recorded only the digests of callable ranges for several batches.
- **Fix.** The header has `##fidelis_unlisted=missing` if any batch has that policy. Each other batch adds the digest of its ranges, even of none,
  which keeps the new batch undeclared.
- **Rejected.** Inheriting `missing` from a mixed export. The other batches tend to list only sites with a carrier, so AF would be defined and too high.
- **Test.** `test_fixed_site_list_among_several_batches_does_not_become_reference`.
