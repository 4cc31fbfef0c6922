# W104: an insertion before a complex allele is not examined as its part

Status: fixed.

- **Found by** a model that tested the fix of [W93](W93-any-record-proves-a-non-carrier.md).
- **Symptom.** One batch lists `101 C>TG`, and another spells that haplotype as `100 A>AT` and `101 C>G`. A homozygote of the
  second batch is `0/0` in the row of `C>TG`, and should be missing. AN is too high by such samples.
- **Cause.** A row's context has only the records that reach its position. The insertion's record ends just before it.
- **Fix.** The context of a complex allele starts 32 bases earlier, in the resolver, the row queue and the region context. An
  indel that ends there is a part if its bases, rotated by the distance, begin the allele. That covers the left-aligned
  spellings that callers write in a repeat. Only its presence is used: a carrier of the whole also has an overlapping part.
- **Options.** One base of context fixes only an insertion that cannot be shifted. Making every carrier of the SNP missing needs
  no context, but beside a SNP with an AF of 0.5 it removes three quarters of AN, also in batches without the insertion.
- **Limits.** The store has no reference genome. An indel that was shifted by 32 bases or more is another allele, and in the
  row of a shifted indel a later complex allele is not examined. [W152](W152-shifted-indel-carrier-is-reference.md) removes both limits.
- **Test.** `test_carrier_of_an_insertion_and_a_snp_is_not_reference_for_their_complex_allele` and
  `test_part_of_a_complex_allele_may_be_left_aligned`.
