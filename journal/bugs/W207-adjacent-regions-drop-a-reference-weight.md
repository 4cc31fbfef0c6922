# W207: two adjacent regions both drop a weight of REF

Status: fixed.

- **Found by** a model that tested the fixes of W139 and W142, of which it is a regression.
- **Symptom.** For `100 rs1 ACG ACT,TCG` and a weight of `ACG` against `ACT`, the regions up to 100 and from 101 both gave 0, and the whole 2.
- **Cause.** The first region did not search the entry, whose trimmed position is 102, and the second assigned it to the first. A region also left ALLELE_CT to a weight that the other found ambiguous.
- **Fix.** `score` searches all weights on the contigs that its regions and its shard touch, and gives all weights of a record to the region of the first base that any of them changes.
- **Second report.** Two weights with one row and effect allele were scored if they fell in different regions. Each region now refuses its own, as ambiguous.
- **Cost.** A region or a shard reads the listed sites of its whole contigs.
- **Rejected.** Scoring each weight in its own region, and counting the record in the first, was built first. A fuzzer showed that ALLELE_CT then does not add up where a derived call is missing in only one of the rows.
- **Under `--force-variants`.** If one of two such weights was ambiguous for another batch's record, the whole query scored the other, and its region did not. Both now refuse it.
- **Remainder,** found by another model's fuzzer at 2 of about 2,600 loci. A weight of a split row stayed in its own region while a weight of the record with that row moved, so
  both regions counted the row in ALLELE_CT. It now moves too.

Tests:

- `tests/cluster/test_reference_weights.py::test_split_weight_counts_in_the_region_of_its_record`
- `tests/cluster/test_reference_weights.py::test_regions_and_shards_add_up_inside_a_record`
