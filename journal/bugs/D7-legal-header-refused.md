# D7: Legal headers are refused

**Found by** a model that tested part `ingest`. FILTER `QD<2`, a Description with ", idx -1", and a header of 66 MiB
were refused.

**Cause.** htslib pairs the bracket of the name with those of the line. The check of IDX searched the text without
regard to quotes. The manifest holds the header, and both its message and its decompressed size were limited to 64
MiB.

**Fix.** `ParsedHeader` parses line by line, checks IDX in the parsed attributes, and hides a FILTER name's unpaired brackets from
htslib. The reservation has no header, and the commit (H48) and a part's description carry it compressed. A header that does not
compress to 31 MiB, the size of a commit record, is refused by name before the first record. docs/internals/format/catalog.md of 727122b
already stated that limit for a manifest.

**Tests.** `test_legal_header_is_accepted`, `tests/cluster/test_unusual_headers.py` and
`test_description_may_look_like_an_attribute`.

**What failed.** The first attempt also wrote `QD<2` to BCF. A model that tested it found that bcftools 1.16 then misreads the
FILTER names of the output, and it was undone. BCF now has `QD%3C2`. VCF has the exact name, and bcftools fails on such a record as
it does on the input.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_legal_header_is_accepted`
