# W225: a merged row lost a batch's carriers beside a private allele

Status: fixed.

- **Found by** `make check-promises` with seed 90417 on 14 machines, in 1 of about 5,100 reads. The fix of [W222](W222-private-record-changes-merged-row.md) caused it.
- **Symptom.** With `--merge-alleles`, every ALT allele of one batch was missing in its calls, as in `./0` for `1/0`. AC was right.
- **Cause.** The batch had a call without reads, and lacked the allele of another batch's private record, so its GT was masked (W150). Masked calls were always
  remapped, since a record that lacks an allele had always had a map. The row omits the private allele, so the map was empty, which turns each allele into a missing one.
- **Fix.** They are remapped only with a map. The other callers already test for one.
- **Cost.** None.

**Regression test.** `tests/cluster/test_private_variants.py::test_merged_row_keeps_the_carriers_beside_a_private_allele`
