# W190: count filters record without genotypes unlike view

Status: open.

- **Found by** a model that tested the part `connectors`.
- **Symptom.** For a record without GT, `count` and `view` apply `--max-ac` and `--non-reference` in opposite ways.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** CNT1, SEL12, SEL14. Script: `count_filters_record_without_genotypes_unlike_view.py`. Related to W148, but needs no second batch and no derived cell.
- **Trigger:** a record with only DS.
- **Result:** `count --max-ac N` lists it with AC=0 as a rare allele, and `view` drops it. `count --non-reference` drops it, and `view` keeps it.
- **Cause:** `RecordBuilder::passes_filter` and `may_have_carrier` (src/query/rows/record_builder.cc) treat a record without genotypes specially, and src/query/output/count/count.cc (lines 189 to 191) takes it as AC=0.

**Test,** which runs `tests/reproducers/connectors/count_filters_record_without_genotypes_unlike_view.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
