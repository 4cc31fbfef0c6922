# L12: Two node IDs reached one node

**Found by** a model that tested the operator's procedures.

**How it showed.** With one host's advertised address leading to another host's node, `status` had 7 live machines and a margin of 3, and 3 losses lost data.

**Cause.** Requests did not name their node, and heartbeats go outwards, so one node answered for two.

**Fix.** Every request whose answer counts as a copy or as evidence has a `node_id`: writes, builds, inventories, descriptors, scrubs, record listings and writes, epoch claims and attempt
evidence. Another node refuses it, so the misaddressed node counts as down. The epoch lease counts the distinct machines of the nodes that answer. Reads need no check, since each page names its chunk.

**Options.** The certificate's name does not tell two nodes of one machine apart. One probe at registration would miss a DNS record that changes later.

**Tests.** `test_two_nodes_at_one_address_count_once`, `StorageNodeTest.RequestsForAnotherNodeAreRefused`.

**Cost.** Added protobuf fields.

**Regression tests.**

- `tests/fault/test_ingest_acknowledgment.py::test_two_nodes_at_one_address_count_once`
