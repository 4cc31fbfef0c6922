# Leads in placement, maintenance and storage

A model tried these on local clusters, unless the row says that it only read the code.

| Lead | What was run or read | Result |
|---|---|---|
| A stopped host may lower the rack margin that a restripe requires | A restripe from 7 to 9 machines with one killed: the margin fell from 3 to 2 | Fixed as L94 |
| `wait` may return while a margin move is in backoff | 10 machines at a margin of 3; the writes of 2 of the 3 spare ones failed. After 19 failed transfers `wait` returned at a margin of 4. `is_settled()` counts weak stripes in backoff | Refuted, in one run |
| A drain or an erasure waits without naming the cause | A drain beside full disks printed nothing for 120 s | Fixed as H154 |
| A catalog that lacks a restripe's commit deletes the new stripes | An etcd copy from before the commit, with and without the nodes' later records; forced recoveries without the last 1 or 2 events, with and without the former chunks. No needed stripe was deleted, and each later recovery gave the same answers | Refuted |
| A leader whose snapshot precedes a restripe's begin deletes its stripes | Read only: the catalog is read again between marking and deleting | Untried |
| Power cuts during a restripe | `test_power_fails_at_each_step_of_a_restripe` covers all 6 failpoints | Settled by T13 |
| A restripe lowers the rack margin | `test_restripe_lowers_the_rack_margin_only_on_request` | Settled by L82; its remainder is L94 |
| Rebalancing lowers the margin from 4 to 3 | `test_growth_and_unequal_racks_keep_the_margin_of_four` | Settled by L76 |
| A margin of 3 after the loss of 1 rack of 7 | `MarginKeeping.RepairAfterTheLossOfOneOfSevenRacksRestoresFourLosses`, in the simulator | Settled by L81. That `--position-fields` batches survive only one rack is documented |
| Wrong parity starts no repair, and a decode beside slow disks omits its check | The script of H119 | Fixed as H119. Without a spare chunk, a record of under 128 bytes has a check of 16 bits, which the format documents |
| L9: an election between a mark and its repair | Forged parity in 3 stripes, a scrub during a pause, and a kill of all machines: the margin stayed 3, and the chunks were repaired | Refuted for marks that the nodes confirm. A mark of the leader alone is untried |
| L9: a commit record that is damaged while its node runs counts until the next scrub | Read only | A documented limit, as for chunks |
| H112: `list-damage` against the failing scans | One stripe with lost site and tile chunks; 48 scans of 3 samples and 16 regions. Exactly those in the listed regions failed | Refuted; `status` was settled by W169 |
| Derived chunks across a restripe | `view`, `count` and `calls` before it, after its commit, and after `wait` | Refuted |
| A restripe between two pages of a plan | Read only: pages count site groups, whose order no restripe changes, and each slot is found again by its groups | Untried |
| `RecoveredChunkCache` seals unchecked bytes | Read only | Changed with D75 |
| An erasure that lacks machines names `admin restripe` | With 4 of 8 primaries absent, `status` does. By the code, a restripe is then refused too, unless racks make its stripes narrower | A limit that gives no wrong answer |
| Temporary files ignore `reserved_bytes`; gaps that a rotating disk's reader holds; sparse moves beside a permanent need; a slow rack; a bad sector in `read_probe`; liveness hints beside retired hosts; 4 cancelled drains during an ingest | Not run. Each suspects a delay or a failed command, and no loss or wrong answer | Untried |
