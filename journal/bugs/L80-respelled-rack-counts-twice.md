# L80: another spelling of a label counts as another rack

Status: fixed.

- **Found by** two models, which tested ingests and tables.
- **Symptom.** An inventory of new hosts had `R1` beside the deployment's `r1`. A no-break space, `R01`, `NA` and `-` made further racks too. The loss of the real rack destroyed a batch.
- **Cause.** The inventory compared only its own labels, and only without ASCII spaces and case.
- **Fix.** `normalize_rack_label` builds on the normal form of group labels, and also drops leading zeros. `cluster configure` refuses two spellings, also against the hosts that the file omits, and a missing value.
  `Topology` takes two spellings for one rack, so placement and the records also treat earlier and hand-edited labels as one, and `wait` spreads their stripes.
- **Review.** A model found that the first fix accepted `A - 1` beside `A-1`. All separators now count only between digits.
- **Second review.** Another model found that `spread_record` still compared raw labels, so that all copies of a record could stay in one of 2 racks. It now asks the `Topology`.
  The endorsements of a claim, the exclusions of an ingest and of a scan, and `check-stop --rack` compare normal forms too.
- **Third review.** `1.0`, which a data frame with a missing value writes for `1`, counted as another rack. A whole number's zero decimals are now dropped.
- **Cost.** Two real racks such as `A-1` and `A1` count as one until one is renamed. `1.1`, `1.10` and `11` stay different.

**Regression tests.**

- `tests/cluster/test_rack_inventory.py::test_label_is_compared_with_those_of_omitted_hosts`
- `tests/cluster/test_rack_inventory.py::test_ambiguous_rack_is_refused`
- `tests/fault/test_step_margins.py::test_growth_and_unequal_racks_keep_the_margin_of_four`
- `tests/cluster/test_rack_records.py::test_each_record_has_copies_in_both_racks`
- `tests/cluster/test_rack_inventory.py::test_whole_number_is_one_label_with_and_without_decimals`
