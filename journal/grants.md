# Grants

## Problem

Nodes checked only the role. A reader with a modified client got a withdrawn sample's genotypes before the erasure,
while the audit line named another sample. A lookup touches 400 nodes, and a coordinator has about 0.5 ms for a plan.

## Decisions

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Signature | HMAC under a key of all servers, which are trusted anyway | ECDSA: about 0.1 ms on each of 400 nodes. Caching it per connection does not help a CLI call, and does not work through a relay |
| Where the key lives | The catalog, sent with the access list | One per coordinator process: a node that cannot reach the issuer could not verify |
| Expiry | Rotation of three keys, on one coordinator's monotonic clock | A time in the grant: one coordinator with a slow clock would issue only expired grants, which breaks P5 |
| Unit | A slot, in masks of 32 stripes | A tag per slot: 2,000 HMACs for a gene. One grant per batch: 5 kB in each request of a genome. Site groups and sample groups: nodes do not know a chunk's without a disk read |
| Samples within a tile | Not enforced | A position-major page holds all of them, so every subset would have to be a task |
| Parity | Only with the whole stripe | Granting the ranges of the other slots, which hold other regions and samples |
| Renewal | A new audited request for the plan's regions, after a node's refusal | Exchanging the old grant: it needs expired keys, and outlives a withdrawal. Timers in the client |
| A withdrawal during a scan | Nodes refuse grants of an earlier revision, announced like a revocation | Waiting for the expiry: up to an hour. Sending the withdrawn samples to every node: it needs each chunk's sample group too |
| A task that selects a withdrawn sample | Its cells are erased after decoding, by the erasure's own function | Refusing it: a running scan must finish, and each operator's client would need to fill the gap |

A chunk's old version stays on its node until the tombstone, or for as long as that node is down. So grants of a
batch with withdrawals carry each slot's least version.

The Calls operator chooses the sites to decode from GT before the erasure. Its result does not depend on that
(`GrantTest.WithdrawnSample*`), but its time does, slightly.

Site chunks stay readable with their stored AC. Closing that needs the recount on the node, which has only one tile.

## Cost

`fidelis-planning --batches 25 --nodes 400`, whose batches have full size and whose slots are shuffled over the
stripes, which is the worst case for grants. CPU time at `-O1` under a load average above 80; three runs, which
differ by more than the effect on a gene. A server's plan is the baseline, since it has no grants.

| Plan | Without grants, ms | With them | Size, kB |
|---|---|---|---|
| One genome, 1,140 slots | 0.12, 0.19, 0.20 | 0.23, 0.25, 0.32 | 116 to 121 |
| A gene, 2,000 slots | 3.1, 3.4, 2.7 | 3.2, 3.6, 3.4 | 214 to 225 |

A node verifies a grant of 32 stripes, 158 bytes, in 0.9 and 1.4 µs, so nothing is cached.

A tile with a withdrawn sample is decoded on its node until the erasure, and sent at about 1.7 times its stored size: a
whole export of 256 samples and 400,000 sites in which one of two tiles had such a sample received 252 MB instead of 193.
On a node with a high `disk_request_cost_bytes`, a read of such a tile can exceed one response, so it is split.

`test_nodes_refuse_what_the_plan_lacks_and_a_withdrawn_sample` was written with the mechanism, not before it. With the
nodes' check removed it fails at the read of another tile.
