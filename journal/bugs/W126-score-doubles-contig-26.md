# W126: `score` doubles the calls of contig `26`

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** Sums were 21 where plink2 has 11.
- **Cause.** `PloidyZones` knew the codes 23 and 24, but not 26.
- **Fix.** It asks `ContigNaming`.
- **Cost.** A stored batch with only diploid calls on `26` recorded no ploidy there, so its unlisted cells are now missing instead of `0/0`.

Tests:

- `tests/cluster/test_contig_identity.py::test_plink_code_of_the_mitochondrion_counts_once`
