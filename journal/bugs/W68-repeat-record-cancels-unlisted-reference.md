# W68: One monomorphic repeat record cancels `--unlisted reference`

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** A singleton among 100 samples had AF=0.5, on another contig than the record.
- **Cause.** `ALT=.` with END is how some callers write a reference block, and others a repeat or copy number locus with only
  reference calls. One such record set the batch's `has_reference_blocks`.
- **Fix.** A record with an INFO key of `kLocusKeyNames` does not set the flag, at ingest and in the correction of earlier
  batches. The key names come from the model's knowledge of such callers, not from their files.
  An ingest that declares reference and keeps the flag warns.
- **Options and limits.** A locus without any of those keys cannot be told from a block, and follows the documented rule 4.
  Letting the declaration outrank all `ALT=.` blocks would make the uncovered parts of an exome gVCF reference. An undefined
  AF would make `--max-af` fail on true blocks.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_repeat_loci.py::test_repeat_record_keeps_unlisted_reference`
