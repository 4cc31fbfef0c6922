# W93: Any record at a position proves a non-carrier

Status: fixed.

- **Found by** a model that tested queries.
- **Symptom.** An array's samples were `0/0` for an insertion at the position of a SNP probe. A homozygote for `AC>GT` was `0/0`
  for `A>G`.
- **Cause.** Rule 2 looked only at the position, and at whether the sample is called.
- **Fix.** The variant records of a batch that was ingested with `--unlisted missing` do not serve rule 2. A carrier of an MNP
  or complex allele that may contain the row's is missing, also if that record starts earlier or is filtered. So is a
  carrier of a part of the row's allele, if the batch lists all parts in separate records.
- **Options.** Making every carrier of an overlapping allele missing would lower AN at each multiallelic site. Giving the
  carrier a derived ALT call needs the phase and an alignment, and `calls` lists only stored cells.
- **Decisions.** A change of length leaves the alignment open, so such an allele may contain any substitution whose bases its ALT
  has. A repeat or copy number locus serves rule 2 in a fixed site list too: its caller measures the count. Records that
  `--merge-alleles` joins keep their stored calls, as in bcftools.
- **Second model.** It fixed three remainders, each with a test that failed before. A merged row had an AF for an allele that
  an array did not test; AF is now undefined, because one GT cannot be missing for only one allele. A fixed list's `<DEL>`
  excluded a `<DUP>`. A carrier of `AC>ATG` was reference for `A>AT`, which the normalized allele no longer overlaps.
- **Third model.** A carrier of `101 C>TG` was reference for `100 A>AT`, though missing if the allele was spelled `100 AC>ATG`.
  The context of an insertion now includes the next position, whose records count only for the carriers of such an allele.
  `test_containing_allele_may_start_after_the_padding_base` failed before under rules 2, 3 and 5. The converse is
  [W104](W104-insertion-before-complex-allele.md).
- **Stored calls.** Where the batch lists the row's allele, the stored call is split as by `bcftools norm -m-`, so a carrier of its MNP
  has `0`. That is the contract: making it missing would change a stored cell, and AN would differ from that of the joint call.
  `test_stored_call_outranks_a_containing_allele_of_its_batch` checks it. A fourth model reviewed this against "a carrier of an
  allele that contains the variant is never reference", and kept it. That rule limits what the store infers. In two records,
  the `0/0` is the caller's own cell, which every output must return. In one record, the split is that of bcftools, and a
  store with one joint call must give the same AC and AN as that tool. A missing call would also lower AN without raising AC,
  so AF would still not be that of the atomized call.
- **Cost.** Measured as for W92, with 5,000 rows of rule 2: `count` takes 0.08–0.10 s before and 0.12–0.14 s after, and `view`
  0.10–0.20 s and 0.07–0.16 s. The bytes are equal.
- **Test.** `test_fixed_site_list_excludes_only_its_own_alleles` and the next two in `tests/cluster/test_derived_calls.py`, seen
  to fail without the fix.
- **Changed tests.** The models in `masked_cohort.py`, `expected_merge.py` and `tests/promises/cells.py` have the new rules.
