# Telling a slow server from a failed one

A server that is short of CPU sends its keepalives late. Every layer had a fixed limit for that: 250 ms for a majority of
votes, 2 s for the nodes' fences and for the access list, 4 s for a connection, and 5 s or 30 s for a coordinator call. Each
retry met the same limit, so [H30](bugs/H30-starved-coordinators-fail-scans.md) and [H40](bugs/H40-starved-nodes-fail-scans.md)
failed scans although every server was advancing.

## The decision

A paused server and a starved one differ only in that the second answers in the end. So each connection records the periods
of inactivity that its server has ended, and derives an allowance from them. docs/internals/format/wire.md has the rules. Votes, fence
probes and reads wait for that long, and report `kBusy` afterwards. A server without late answers has the former limits.

No safety argument rests on those limits. A vote or a fence counts because it was requested after the read arrived. A node's
access lease now runs from the heartbeat's request, not from its response, so a longer timeout cannot extend it.

| Option | Outcome |
|---|---|
| Count the silence of a node whose host acknowledges packets as busy for 2 minutes | Tried for H40. Queries still failed in the two leases, and the others did not finish |
| Longer limits for all servers | Not built. Each paused or partitioned one would cost that time |
| `kBusy` with the same limits | Not built. Scans would neither fail nor advance |
| A network thread for votes | Not built. It would share the same core |
| An allowance for every call | Not built. An ingest or a repair moves on only after a failure, so a node that is paused twice would hold it |

## Costs

- A server that was paused, resumed and paused again counts as slow. A scan races it as before, but a read whose only other
  source is a chunk recovery waits for up to 45 s instead of 4.
- With more such servers than the cluster tolerates, a scan fails later: with 4 of 7 machines paused, 3 of them for the fourth time,
  after 134 s in one run.
- The maintenance leader still takes a starved node for unreachable, and starts repairs that add to its load.
