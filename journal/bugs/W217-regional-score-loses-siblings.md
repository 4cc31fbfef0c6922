# W217: `score -r` is wrong if it joins a record's weights at the region's end

Status: fixed.

- **Found by** a model that tested the fixes of earlier bugs.
- **Symptom.** A region with all weights gave other sums than the whole query, for a weight of REF beside another batch's allele.
- **Cause.** Joining the weights reordered the matched rows. If none was left unselected, they stayed so, but the search for other alleles needs them by entry.
- **Fix.** They are sorted again.
- **Cost.** None.

Tests:

- `tests/cluster/test_reference_weights.py::test_region_with_all_weights_has_the_whole_score`
