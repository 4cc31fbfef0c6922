# H6: An erasure and `ingest --commit` decoded a whole site chunk

- **Found by** a model that tested the part `review`.
- **Symptom.** With a million annotated sites, a node took 3.7 GiB and the commit 2.9 GiB. At the documented memory, one
  withdrawal ended 4 of 7 nodes.
- **Cause.** Both called `decode_site_chunk`, which returns all columns of all pages.
- **Fix.** The erasure reads the allele counts first, and then decodes, recounts and encodes one page at a time. The
  commit copies each page's position and allele columns as they are stored. No server or client calls
  `decode_site_chunk` any more.
- **Test.** `test_site_chunk_is_decoded_incrementally`.
- **Cost.** The erasure decodes two columns twice. Both still hold the compressed chunk.
- **Result.** In one run of the script, the largest node took 121 MiB and the commit 22 MiB.

**Regression tests.**

- `tests/cluster/test_server_memory.py::test_site_chunk_is_decoded_incrementally`
