# S44: The manifest keeps a withdrawn sample's FORMAT/LEN as a site chunk's greatest end

Status: open.

- **Found by** a model that compared the promises with those of 727122b. It is the remainder of [S15](bug-S15-span-keeps-withdrawn-length.md).
- **How it shows.** After a complete erasure, a reader who requests the manifest computes the erased LEN 4321 from `SiteSpan.max_end`.
  That is at most one value for each site chunk and contig, without the sample's name, and only in a batch whose spans come from
  FORMAT/LEN. No row or array has it, but the region in a failed scan's message can end there. Until the erasure, a modified client
  can also read each record's stored span.
- **Cause.** Plans need a bound of each chunk's ends. It is in the manifest, which is never rewritten: the commit records on the
  nodes hold it too.
- **No fix was built.** These were examined in the code:

  | Option | Why not |
  |---|---|
  | Send an unlimited bound | Each region would be planned and granted all earlier chunks of its contig, for good. The servers keep the value |
  | Round the bound up | It still shows that a long block ended there, and the servers keep the value |
  | Let the erasure rewrite the manifest | That ends the bug, but the commit records, the recovery and running queries all need a manifest that can be replaced |

- **Workaround.** Export the remaining samples, withdraw the batch and ingest them again. Readers then get no former manifest; the
  nodes' commit records keep it.
- **Test.** `access/manifest_keeps_withdrawn_length.py`, which is expected to fail.
