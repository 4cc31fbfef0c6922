# W138: an absent insertion's weight goes to a deletion with another ID

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The weight of rs8, `C>CA`, was applied to rs7, `CA>C`.
- **Cause.** The ID beside a position was discarded.
- **Fix.** Where an entry does not state REF, the record with its ID is preferred. One with another ID of the same form is excluded, unless
  it is a SNP. This holds for `.bim` files too.
- **Cost.** An indel with an outdated rs number counts as missing. The search reads the IDs at the listed positions.
- **Rejected.** Excluding SNPs too would lose those whose rs numbers were merged.

Tests:

- `tests/cluster/test_variant_meaning.py::test_id_tells_an_insertion_from_a_deletion`
