# W104: an insertion before a complex allele is not examined as its part

Status: open.

- **Found by** a model that tested the fix of [W93](W93-any-record-proves-a-non-carrier.md).
- **Symptom.** One batch lists `101 C>TG`, and another spells that haplotype as `100 A>AT` and `101 C>G`. A homozygote of the
  second batch is `0/0` in the row of `C>TG`, and should be missing. AN is too high by such samples.
- **Cause.** A row's context has only the records that reach its position. The insertion's record ends just before it.
- **Options.** Start the context of a complex allele one base earlier. The resolver, the row queue and the region context all
  discard a record at its end, so each would have to keep insertions for one more position.
- **Test.** `test_carrier_of_an_insertion_and_a_snp_is_not_reference_for_their_complex_allele`, which is expected to fail.
