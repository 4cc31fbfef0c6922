# Lead: an undetected copy of etcd from before a drain, with the drained machines switched off

Refuted for the present code.

- A copy from before the drain's event lacks a record, so it is detected like any other (from reading).
- A copy from between the event and the chunk moves has every event. But `admin drain` and `wait` write a watermark before they
  exit with 0, so it is detected too.

A model that tested the core wrote a script for the second case. It was run again with 3 and with 5 drained machines, once each. After
the restore, `view` failed with "the catalog is behind the records on the nodes" (revision 60 against 173, and 51 against 132).
`recover-catalog` succeeded without `--allow-incomplete`, every row was right, and the margin was 4.

The lead's other half, a node that missed a fence while its sibling answered, is real: see
[W58](W58-unfenced-sibling-renews-lease.md).
