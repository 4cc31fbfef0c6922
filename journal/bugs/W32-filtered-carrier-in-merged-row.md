# W32: with `--merge-alleles -f PASS`, the carrier of a filtered record counts as reference

A model that tested the part `answers` found it. The row A>G,T had a defined AF, in which the 1/1 carrier of a failing
A>T was `0/0`.

**Cause.** `lists_allele_elsewhere` ignored records that fail the filters.

**Fix.** It includes them, so the row has no AF, as without `-f`, and `--max-af` asks for `--split-alleles`.

**Tests.** The regression test below; `test_filtered_record_of_a_merged_allele_leaves_the_frequency_undefined` in
`tests/cluster/test_allele_frequency.py`.

**Cost.** None known.

**The cell.** The first fix left it `0/0`, the sample's call in the passing A>G record. `mask_filtered_carriers` now makes
REF missing in such a carrier's call, and AN omits it (`test_carrier_of_a_filtered_record_is_not_reference_in_a_merged_row`).
Making the whole batch missing would lose its passing carriers of G. Where both records pass, each has its own row with its
stored calls, and the row that lacks carriers has no AF.

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_filtered_carrier_is_not_reference`
