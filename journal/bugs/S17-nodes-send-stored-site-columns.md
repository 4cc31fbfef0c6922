# S17: Nodes send any reader the stored AC and the hidden INFO keys

- **Found by** a model that read the project's documents.
- **How it shows.** Between a withdrawal and its erasure, a raw read of the site chunk is served.
- **Cause,** from reading the code. Only the client library redacts site columns; a grant covers the whole site chunk.
- **Fix.** Such site chunks take the path of tiles with a withdrawn sample: the grant lists them, and nodes send neither their
  pages nor their parity. A task gets AC, AN and AF as a missing value of the stored type, which the recount needs. One that
  asks for a hidden key is refused, because omitting it could change a running scan's rows. A grant from before a further
  withdrawal no longer covers unmasked INFO. A scan switches to tasks whenever its grant demands it.
- **Tests.** `test_nodes_hide_stored_site_columns`, and the first two of `tests/cluster/test_withdrawn_site_columns.py`.
- **Cost,** not measured. Until the values are erased, nodes select the site columns of the batch for every scan, and clients
  do not cache them.

**Regression tests.**

- `tests/cluster/test_withdrawn_allele_counts.py::test_nodes_hide_stored_site_columns`
