# S7: Header lines still name a withdrawn person

**Found by** the model that tested the part access.

**How it showed.** `view -h` had the sample's `##SAMPLE` and `##PEDIGREE` lines from another batch, and its name in a FILTER's
Description and in a file name.

**Cause.** The redaction knew only a batch's own withdrawals, exempted all definitions, and took few characters for delimiters.

**Fix.** `find_naming_lines` searches every batch's header for all withdrawn names, by the hashes that outlive their batch. A
definition loses its Description. The manifest digest covers the hidden lines, so clients' caches follow. A name in a definition's
ID stays, since records refer to it. The names of a batch that was withdrawn whole are free, and are not hidden.

**Test.** `tests/cluster/test_withdrawn_header_lines.py`.

**Cost.** After each withdrawal, a coordinator searches all headers once. A very short name, such as `1`, hides unrelated lines too.
