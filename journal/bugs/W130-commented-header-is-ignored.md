# W130: a header that begins with `#` is ignored

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** Odds ratios under `#rsid risk_allele odds_ratio` were summed, and `# chrom pos alt ref` selected the opposite indel.
- **Cause.** A comment was a header of variants only with a known allele column, and never with a space after the `#`. The inventory took
  none.
- **Fix.** A comment with the columns of variants or hosts is the header, unless it has the words of a sentence or does not fit the first
  row.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_no_weight_is_lost_or_shifted`
- `tests/cluster/test_variant_meaning.py::test_lists_as_users_save_them`
- `tests/cluster/test_inventory_headers.py::test_commented_header_names_the_columns`
