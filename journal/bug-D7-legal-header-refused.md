# D7: Legal headers are refused

Status: open.

**Found by** a model that tested part `ingest`. FILTER `QD<2`, a Description with ", idx -1", and a header of 66 MiB
were refused.

**Cause.** htslib pairs the bracket of the name with those of the line. The check of IDX searched the text without
regard to quotes. The manifest holds the header, and both its message and its decompressed size are limited to 64
MiB.

**Fix.** Only of the Description: `ParsedHeader` parses line by line, and checks IDX in the parsed attributes.

**Tests.** `test_description_may_look_like_an_attribute`. `tests/regression/ingest/legal_header_refused.py` still
fails in its other two cases.

**What failed.** Setting the FILTER's name after htslib had parsed its line stored `QD<2` exactly. But a model that
tested it found that bcftools 1.16 then misreads the FILTER names of the output, which is worse than the refusal. It
was undone.

**What remains.** Such FILTER names are refused, and so is a header from 64 to 256 MiB. The latter needs manifests
as attachments in the begin, commit and plan messages, which was not attempted.
