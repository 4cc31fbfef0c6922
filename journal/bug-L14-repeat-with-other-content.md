# L14: A repeat with a corrected header exits with 0 and stores nothing

**Found by** a model that tested part `ingest`. A corrected Number, contig length, or contig name in a part's BCF
gave "already saved with the same content".

**Cause.** The content digest omits Numbers, lengths and `--position-fields`. A part's digest hashed BCF bytes
without the dictionary that gives them their meaning.

**Fix.** The content digest is unchanged, so stored batches still match. After a match, the ingest fetches the
committed contigs and keys, and `compare_declarations` names the first difference. That also works for the batches
of earlier versions. A part's digest now covers Numbers, lengths, and each BCF file's dictionary and phase encoding.
A stored part may also match the former digest.

**Tests.** `tests/regression/ingest/repeat_with_other_content_acknowledged.py`; the repeat tests in
`tests/cluster/test_ingest_declarations.py`, one of them on a store that 727122b wrote.

**Limits.** For a part that 727122b stored, a repeat with only another BCF dictionary is still taken as equal, and
so is another Number or length before the commit: the stored digest lacks them. An identical repeat is refused where
the earlier version stored that input wrongly (L7, W16, W20), since the batch must be ingested again.

**Options.** Adding Numbers to the content digest would refuse every repeat of a stored batch. It would also be
unstable, because an undeclared key takes the store's Number, which a later batch can change.
