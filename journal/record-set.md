# The record set

## Problem

A commit record went to any 7 machines, and to at least 4. So a cold start had to hear from all but 3 machines of the cluster, which a
power cut of hundreds of servers rarely leaves, and the loss of a rack never does ([H102](bugs/H102-cold-start-awaits-all-machines.md)).

## Choice

The existing machine list became a bounded set with the same two quorums: any 4 members for a write, all but 3 for a read. A released
list is then only a large set, and the upgrade is an ordinary change. [The protocol](../docs/internals/catalog-protocol.md#the-record-set) has the rules.

The options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Size | 7 to 12 members, [as many as the racks allow](#availability). With 12, a running catalog needs any 4, as before on clusters up to that size | Always 7: 4 failures among 8 to 12 machines would stop a catalog that survived them. 12 in 7 racks: two racks can hold 4 members |
| Members | The lowest node IDs, which usually run the coordinators that a cold start needs anyway | Keeping present members: fewer changes, but the set depends on the order in which machines first started |
| Racks | In the selection | In the write quorum: a set that lies in one rack when labels arrive could never record its successor |
| Change | Joint quorums, stored on the nodes | One write of the new list: a concurrent commit can reach only the old set. A key in etcd: a full or old etcd cannot change or name the set |
| Quorum of a change | 4 old members | All but 3: `wait` could not follow the loss of 4 of 12, as it did before |
| Lease | Nodes return their set from memory with each fence | Reading the record: a hung disk would delay reads |

If a random 10 of 1,000 machines stay off, 4 or more are members with a probability of 2.4e-6 (hypergeometric, 12 members). That is computed; [one such start](main-benchmark.md#version-030-against-020) was run.

## What the simulation found

The simulation got racks, drains and the three steps of a change, in 150,000 schedules with 295,005 changes.

- **Random cold starts were too weak a check.** Five removed rules showed nothing in 48,000 seeds. After each acknowledgment and each step of a change, it now
  tries the worst read quorums: the machines without a change's record, less those that know each later set.
- **A set must not shrink below 7.** The first version kept former members only in a set that was already exclusive. A released list then shrank to 6,
  kept the rule of any 4 machines, and a recovery missed two acknowledged changes.
- **Versions relied on etcd's revision.** When the model reset the leader's term at each cold start, a leader that had been paused through two of them
  restored a superseded set. Real revisions decrease if 4 voters are absent, old or empty. A change now reserves its version on the nodes
  ([L63](bugs/L63-lowered-revision-restores-record-set.md)), and the model resets the term at each cold start.

| Removed rule | First seed with a violation, in the first version |
|---|---|
| Members are in different racks | 5 |
| The successor gets every event | 32 |
| An acknowledgment needs 4 members | 84 |
| The old set records its successor | 221 |
| A cold start awaits the successor | 420 |
| A node refuses an earlier list | 4,996 |
| A lease needs 4 members | 5,088 |
| An acknowledgment needs the successor | 7,280 |
| An interrupted change is finished first | 45,805 |
| A former leader does not finish its change | 69,207 |

The check of the read quorums ends in a schedule once a recovery is forced, or a step succeeds with more than 3 members absent, old or empty.
97,287 schedules reach that point.

## Costs and limits

- With 7 racks the set has 8 members. If 5 fail at once, the catalog stops until one returns or a recovery is forced; any 4 machines sufficed before. The same holds for 9 of 12.
- A change writes the machine list to every node twice, where the release wrote it once.
- Each acknowledgment still lists the records of all live nodes, which finds other histories.

## A second model's tests

Each ran once on real processes, and passed:

- 13 hosts were labelled so that all 7 coordinators shared a rack. `rack_margin` was 0 until the added standbys were started, and 3 after `wait` (55 s).
  After a power cut without that rack, a scan and a withdrawal succeeded.
- On 14 machines with 2 nodes each, the leader was paused at `record_set_after_successor` across a freeze and another change of the set.
  It restored no set when it resumed, and a cold start without 5 members of the first set had every freeze.

With ENOSPC on 4 of 7 members, among 14 machines, a withdrawal did not return within 22 s. `admin recover-catalog --allow-incomplete` replaced the set,
and the withdrawal then applied. No message named that remedy; now the errors, `wait` and `status` do (`test_full_members_are_reported_with_the_remedy`).

## Availability

The first version had one member per rack, so 4 failures stopped a catalog on up to 7 racks, where the release needed any 4 machines.
No rule can replace 4 absent members safely: they are a read quorum of 7, and would know no successor. The options were compared by reasoning.

| Option | Result |
|---|---|
| More members, while no rack gets a fourth, and no pair of racks does if none had | Chosen. A running catalog tolerates 4 failures on 7 racks, 7 on 10, and 8 on 1, 2, 4 or 5. A cold start still tolerates 3, now of more machines: on 7 racks, no longer of any 3 racks |
| 12 members on 7 racks | Rejected: a recovery without two racks would have to be forced |
| Faster replacement | Not needed: the audit runs within a second of a change in a node's liveness or writability |
| A preallocated file that a node deletes at ENOSPC | Not built. Chunks already leave 256 MiB free, and another program that fills the disk would take the freed space too |
| A set that grows with the cluster, with a read quorum of all but f and a write quorum of f + 1 | Not built. 21 members on 7 racks with f = 6 would tolerate 14 failures, but each acknowledgment would need 7 machines, and the earlier lists a third rule |
| The voters as members | Not built. 5 of 8 members down would then imply 4 voters down, which stopped the release too. But each replacement of a voter would change the set, and a node can fail without its coordinator |

The remaining limit is smaller than that of the voters. If a random 10 of 400 machines fail at once, 5 of 8 members are among them with a
probability of 1.6e-7, and 4 of 7 voters with 6.7e-6 (hypergeometric). [P5](../docs/reference/guarantees.md#p5-scans-succeed-with-3-machines-down) states it.

`rack_margin` and `check-stop` counted full members, and the union of a set and its successor. They now count the writable members of each.

## Aborts and endorsements

- An abort is on a read quorum, so any 4 members reveal it. A change exchanges the aborts among the members and the successor, and needs a write quorum of each.
  A member that was down gets them when it returns. Copying from the catalog instead would miss the aborts that an old etcd has forgotten.
- An endorsement covers its signer's rack, and the machine list has the number of racks. Requiring 4 members instead would have blocked every forced recovery,
  and requiring two racks always would have blocked one on the last of 2 racks.
