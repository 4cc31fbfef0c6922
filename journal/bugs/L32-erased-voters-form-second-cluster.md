# L32: retired initial voters with erased disks formed a second cluster

Status: fixed.

**Found by** a model that tested the operator's procedures.

**Symptom.** All 7 initial voters were drained, revoked and erased, and booted with their configuration. Clients saw an empty store,
and it acknowledged a batch that the real cluster never had.

**Cause.** A supervisor learned the membership only through its own probes. Those of a revoked host are refused, and a host whose
configuration predates the present members does not know whom to probe.

**Fix.** In each round, every member sends its report to the initial voters that have left. They adopt the membership and stay
standbys, or stop a cluster that they have begun. That one client accepts a revoked server, and never reads an answer.

**Rejected.** Not starting while a standby refuses the connection: the configuration may name no standby. Waiting for the standbys
at a first start has the same gap, and would refuse a new cluster whose later hosts are still off.

**Limit.** While no member can reach any of the 7, their files and their view equal those of a first start, so they form a cluster. docs/operations/deployment.md
says to delete the configuration with the disks.

That limit is outside the promised 3 faults:

- A new cluster needs answers from all 7 initial voters, and they exchange the membership. So one notification to one of them stops all.
- The 7 members have 49 links to the 7 former voters. 3 faulty machines break at most 21, and it takes 7 to break all.
- No fix can cover it. A host whose configuration predates the present members has the same files and receives the same messages as at its
  first start, when it must form a cluster.

`test_erased_hosts_acknowledge_no_batch` boots the 7 with 3 members down, and an ingest already waiting: the real
cluster gets the batch. With `--unreachable`, all 7 members are down, as when the retired hosts boot first after a power cut, and the second
cluster acknowledges it.

**Tests.** The regression tests below, also with `--added-later`.

**Cost.** One connection attempt per second from each member to each retired initial voter. A revoked host at its former address learns the members' addresses and log positions.

**Regression tests.**

- `tests/fault/test_retired_hosts.py::test_erased_hosts_acknowledge_no_batch`
- `tests/fault/test_retired_hosts.py::test_erased_retired_hosts_start_no_second_catalog`
