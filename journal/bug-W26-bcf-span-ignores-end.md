# W26: one record has another span as BCF than as VCF

A model that tested the part `ingest` found it. The same `<DEL>` in two batches gave two rows.

**Cause.** Ingest trusted rlen, which htslib 1.24 takes from the greater of END and SVLEN.

**Fix.** `measure_span` gives every span from REF, END and SVLEN. Readers apply it to the site pages of a batch of
`profile_version` 0 that defines either key. The content digest still covers rlen, so that repeats of stored batches
match.

**Tests.** The script in `tests/regression`; `tests/cluster/test_stored_profiles.py`.

**Cost.** Scans of such earlier batches always read the alleles and the structural INFO, and decode each page at once.
END=POS now outranks SVLEN, as documented.

**Options and limits.** The stored span of an earlier record with FORMAT/LEN is never shortened, because only its tiles
hold LEN. Its alleles get the right ends.
