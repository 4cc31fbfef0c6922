# W95: FORMAT/LEN is ignored in a variant record without `<*>`

Status: fixed.

- **Found by** a model that ingested Hail's `vds.export_vcf`.
- **Symptom.** A sample whose block starts at another sample's variant was missing in the rest of that block, with a defined AF.
- **Cause.** Neither the stored span nor the derivation used LEN in such a record.
- **Fix.** Both use the LEN of the calls without an ALT allele. New batches have profile version 2. For an earlier batch that
  defines LEN, `check_length_spans()` reads those records from the start of the contig, and refuses the query if a block
  reaches its regions beyond the stored span. That also covers a `count` of one whole batch of 0.1.0, which had no check.
- **Options.** Counting a carrier's LEN would extend records whose LEN means something else, such as an insertion's length.
  Refusing by the site columns alone would refuse every batch that has LEN in all its FORMAT columns. Correcting the spans
  while reading needs the tiles before the site search.
- **Second model.** The first fix leaked: a withdrawal shortened a span to the greatest remaining LEN of any call, so beside a
  carrier with a greater LEN, `view -r` revealed the withdrawn value. The Usage operator and the erasure now ignore carriers as
  the ingest does. `test_carrier_length_does_not_keep_the_span_of_a_withdrawn_block` failed before.
- **Limit.** Hail's sparse export has GT=`0/0` beside LGT=`0` in haploid blocks. The store counts GT, as bcftools does.
- **Cost.** Measured as for W92, with 5,000 records in which 90% of the cells are now derived: `count` takes 0.05–0.08 s before and
  0.28–0.33 s after, and `view` 0.05–0.09 s and 0.23–0.34 s. The check of an earlier batch was not measured.
- **Test.** The last two in `tests/cluster/test_derived_calls.py`, seen to fail without the fix.
- **Changed tests.** `SpanFollowsEndSvlenAndLen` expected the span of REF for such a record.
- **Third model.** Through the C++ API, the spans of 7 records (half, haploid and missing calls, no GT, an invalid LGT) equaled those of a
  batch without the withdrawn sample, before and after the erasure.
