# D7: Legal headers are refused

Status: open.

**Found by** a model that tested part `ingest`. FILTER `QD<2`, a Description with ", idx -1", and a header of 66 MiB
were refused.

**Cause.** htslib pairs the bracket of the name with those of the line. The check of IDX searched the text without
regard to quotes. The manifest holds the header, and both its message and its decompressed size are limited to 64
MiB.

**Fix.** `ParsedHeader` parses line by line. It sets such a name after htslib has parsed the line, and checks IDX in
the parsed attributes.

**Tests.** `test_filter_names_and_descriptions_may_look_like_header_syntax`.
`tests/regression/ingest/legal_header_refused.py` still fails in its third case.

**What remains.** A header from 64 to 256 MiB is refused with "frame too large". That needs manifests as attachments
in the begin, commit and plan messages, which was not attempted.
