# W209: a gVCF's call at the padding base decides a deletion

Status: fixed.

- **Found by** a model that compared answers with bcftools and plink2, as a lead. Another model reproduced it.
- **Symptom.** A gVCF with a SNP at 700, and DP=0 from 701 on, is `0/0` for `700 ACGT>A`. Without the SNP it is missing.
- **Cause.** Rule 2 took the calls at the row's position, and ignored the blocks over its other bases.
- **Fix.** Where those records end before the row's REF, a batch with blocks must cover the whole span, as under rule 3. A carrier of another
  allele stays a non-carrier, as under rule 2. In an all-sites VCF, the records of the other bases must be called too; the first fix had missed those.
- **Cost.** Such a cell is missing for a half call, and has the GQ and DP of rule 3. In a deletion of over 200 bases, whose span takes a further
  scan, a carrier of an overlapping deletion is missing.

Tests:

- `tests/cluster/test_assumed_coverage.py::test_call_at_the_first_base_does_not_decide_a_deletion_between_blocks`
- `tests/cluster/test_assumed_coverage.py::test_call_at_the_first_base_does_not_decide_a_deletion_among_all_sites`
