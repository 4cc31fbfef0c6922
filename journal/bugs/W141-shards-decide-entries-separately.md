# W141: shards each score a repeated ID, and none reports a missing variant on a contig without records

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** Two shards added up to 302 where the whole query gave 2.
- **Cause.** Matches outside the shard were discarded before the check, and a contig without records belonged to no shard.
- **Fix.** Ambiguity is decided from all matches, and only then are the regions and the shard applied. A shard skips only the entries that
  another shard owns.
- **Cost.** `score` searches the IDs of all sites, whatever its regions.

Tests:

- `tests/cluster/test_variant_meaning.py::test_shards_and_regions_add_up`
- `tests/cluster/test_variant_meaning.py::test_shard_reports_a_variant_on_a_contig_without_records`
- `tests/cluster/test_variant_meaning.py::test_alleles_of_one_record_add_up`
