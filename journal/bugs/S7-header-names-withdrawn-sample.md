# S7: Header lines still name a withdrawn person

**Found by** the model that tested the part access.

**How it showed.** `view -h` had the sample's `##SAMPLE` and `##PEDIGREE` lines from another batch, and its name in a FILTER's
Description and in a file name.

**Cause.** The redaction knew only a batch's own withdrawals, exempted all definitions, and took few characters for delimiters.

**Fix.** `find_naming_lines` searches every batch's header for all withdrawn names, by the hashes that outlive their batch. A
definition loses its Description. The manifest digest covers the hidden lines, so clients' caches follow. A name in a definition's
ID stays, since records refer to it. The names of a batch that was withdrawn whole are free, and are not hidden.

**Test.** `tests/cluster/test_withdrawn_header_lines.py`.

**Regressions of the first fix,** found by the model that tested headers, and fixed:

- Each withdrawal hashed the substrings of all headers under the index's mutex, and lookups took up to 52 s. An index now
  evaluates only the lines that contain a name whose state changed since the previous index.
- Numbers, and parts of remaining samples' names, hid unrelated lines. `docs/reference/withdrawal.md` lists what no longer counts.
- A reused name hid the lines of later batches. It is now hidden only in the batches before its reuse.
- The digest of a shard omitted the hidden lines.

**Remainders, fixed later.** Only a definition's Description was searched, so `Source="NA1.bam"` stayed
(`test_source_attribute_loses_name`). All attributes but ID, Number, Type and length are now searched and removed.
A short number in another batch now counts as the name in `17.bam`, after `-s`, and in the contexts of [S42](S42-numeric-name-in-other-header.md).

**Limits,** where a search cannot tell a name from other text. Elsewhere in another batch, a number of up to 6 digits stays.
`FAM1_2` names the remaining sample `FAM1_2`, not a withdrawn `FAM1`; 727122b kept such `##SAMPLE` and `##PEDIGREE` lines too.
A part of the name of another batch's remaining sample, as in a file name, still hides its line. Once a sample's
batch is withdrawn whole, its name is found only if it has at most 128 bytes and no `=`, `,` or `"`.

**Cost.** A coordinator searches all headers in full for its first index, and after a withdrawal of more than 16 samples. With
500,000 `##SAMPLE` lines, the slowest lookup of one run took 2.1 s. It took 5.4 s before that search was limited to possible sizes.
The script that measured this is not kept, because it was a timed test.

**Regression tests.**

- `tests/cluster/test_header_redaction.py::test_header_omits_withdrawn_name`
- `tests/cluster/test_header_redaction.py::test_reused_name_keeps_later_pedigree`
- `tests/cluster/test_header_redaction.py::test_unrelated_lines_remain`
- `tests/cluster/test_header_redaction.py::test_source_attribute_loses_name`
- `tests/cluster/test_freeze_stability.py::test_shard_digest_covers_hidden_header_lines`
