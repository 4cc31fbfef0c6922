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

**Second fix.** While no member could reach any of the 7, their files and their view equalled those of a first start, so they still formed a cluster.
A first start now consumes a token on each initial voter ([W117](W117-erased-rack-forms-second-cluster.md)).

`test_erased_hosts_acknowledge_no_batch` boots the 7 with 3 members down, and an ingest already waiting: the real cluster gets the batch.

**Tests.** The regression tests below, also with `--added-later`.

**Cost.** One connection attempt per second from each member to each retired initial voter. A revoked host at its former address learns the members' addresses and log positions.

**Regression tests.**

- `tests/fault/test_retired_hosts.py::test_erased_hosts_acknowledge_no_batch`
- `tests/fault/test_retired_hosts.py::test_erased_retired_hosts_start_no_second_catalog`
