# L14: A repeat with a corrected header exits with 0 and stores nothing

**Found by** a model that tested part `ingest`. A corrected Number, contig length, or contig name in a part's BCF
gave "already saved with the same content".

**Cause.** The content digest omits Numbers, lengths and `--position-fields`. A part's digest hashed BCF bytes
without the dictionary that gives them their meaning.

**Fix.** The content digest is unchanged, so stored batches still match. After a match, the ingest fetches the
committed contigs and keys, and `compare_declarations` names the first difference. That also works for the batches
of earlier versions. A part's digest now covers Numbers, lengths, and each BCF file's dictionary and phase encoding.
A stored part may also match the former digest.

**Tests.** `test_repeat_with_other_content_is_refused`; the repeat tests in
`tests/cluster/test_ingest_declarations.py`, one of them on a store that 727122b wrote.

**Parts of 727122b.** Their digest lacks Numbers, lengths and dictionaries, so the first fix still took some changed repeats as equal.
`LegacyPartCheck` now compares a finished part's stored header and file digests. The commit deletes those, so for BCF input it then
reads the part's sites back, and compares a checksum of their contig, FILTER, INFO and FORMAT names
(`tests/cluster/test_stored_part_repeats.py`). Refusing every such repeat would have failed the retries of a workflow across the upgrade.

**Limits.** An identical repeat is refused where the earlier version stored that input wrongly (L7, W16, W20), since the batch
must be ingested again. So is that of an earlier BCF part after a withdrawal from its batch, which cannot be compared.

**Options.** Adding Numbers to the content digest would refuse every repeat of a stored batch. It would also be
unstable, because an undeclared key takes the store's Number, which a later batch can change.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_repeat_with_other_content_is_refused`
