# W209: a gVCF's call at the padding base decides a deletion

Status: fixed.

- **Found by** a model that compared answers with bcftools and plink2, as a lead. Another model reproduced it.
- **Symptom.** A gVCF with a SNP at 700, and DP=0 from 701 on, is `0/0` for `700 ACGT>A`. Without the SNP it is missing.
- **Cause.** Rule 2 took the calls at the row's position, and ignored the blocks over its other bases.
- **Fix.** Where those records end before the row's REF, a batch with blocks must cover the whole span, as under rule 3. A carrier of another
  allele stays a non-carrier, as under rule 2. In an all-sites VCF, the records of the other bases must be called too; the first fix had missed those.
- **Cost.** Such a cell is missing for a half call, and has the GQ and DP of rule 3. In a deletion of over 200 bases, whose span takes a further
  scan, a carrier of an overlapping deletion is missing.
- **Remainders,** found by a model that tested the fix. The padding base still decided a symbolic deletion, a base with another sample's SNP, a base that `-f` drops, and
  the bases after the first 200. The whole span now counts. A long one takes a further scan, and a filtered record in it leaves the batch out, as under rule 5.
  A merged row that joins such a short record has no AF unless its calls cover the row. Leaving it undefined from the sites alone failed `test_split_cohort.py`.

Tests:

- `tests/cluster/test_assumed_coverage.py::test_call_at_the_first_base_does_not_decide_a_deletion_between_blocks`
- `tests/cluster/test_assumed_coverage.py::test_call_at_the_first_base_does_not_decide_a_deletion_among_all_sites`
- `tests/cluster/test_assumed_coverage.py::test_every_base_of_a_deletion_needs_a_call`
- `tests/cluster/test_assumed_coverage.py::test_filter_does_not_make_a_base_without_reads_reference`
