# W198: other batch makes reference weight unscorable

Status: open.

- **Found by** a model that tested the part `tables`.
- **Symptom.** `score` refuses a weight of REF alone if another batch has two further ALT alleles there in separate records, or has any and the query has a frequency filter. Name the variant as `CHROM:POS:REF:ALT`.
- **Fix.** It is a regression from the fix of W139, and one of its cases is fixed. The sums are linear per row, so a sample that is missing in only one record, or a row that the filter drops, would give a wrong score; such a weight is therefore refused.

## The report

Its causes come from reading the code.

- **Promise:** SCO4, SCO6
- **Script:** `other_batch_makes_reference_weight_unscorable.py`
- **Trigger:** (a) Two REF weights with different IDs at one position, whose records are in different batches. (b) Another batch has two split records (A>T, A>C) there. (c) Any sibling with a frequency filter.
- **Cause:** Sibling rows go through `check_position()` as the entry's own: the key (allele_hash, is_swapped) collides, and `filters_rows` refuses any second row. `score_entry()` refuses two records of one batch.

**Test,** which runs `tests/reproducers/tables/other_batch_makes_reference_weight_unscorable.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
