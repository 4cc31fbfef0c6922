# Listed keys, issuers and root rotation

## Problem

Servers kept a list of revoked serial numbers and accepted everything else under the root. So another
certificate of a revoked key worked, a node with an old disk served a revoked user, and each of 28
coordinators held a root key that could sign an invisible admin and could not be replaced.

## Decisions

These were decided by argument; nothing here was timed.

| Question | Chosen | Rejected |
|---|---|---|
| What is accepted | A listed key with its name and role | Listed serial numbers: whoever signs chooses the number, and each renewal would have to stay listed |
| When a node serves users | After a quorum read that began after its start, then on a 60 s lease that heartbeats renew by digest | Not serving at all until then: a catalog that starts without a quorum reads the nodes' records first. The whole list in each heartbeat: it grows with the users |
| A key that a server does not know | Retryable, until a list that was fetched after the handshake lacks it too | A final refusal at once, which fails a new user on a lagging server. Comparing issue times, which depends on clocks |
| How servers are listed | A file from set-up, needed only under a former root | Trust on first use, which a copied root key can win. Listing under the current root too: adding a host would touch every other, and the directory with that key has all hosts' keys anyway |
| The first roots have `pathlen:0`, which forbids an intermediate | A new root of the same name, linked by a self-issued certificate, which does not count towards the path length. The upgrade does this by itself | Cross-signing under another name, which existing `ca.crt` files refuse. A new certificate for the old key, which leaves the copies valid |
| A revoked issuer | It signs no more, and its listed users stay | Refusing its certificates: one lost host would lock out a seventh of the users, and the key alone admits nobody |
| How clients learn of revoked servers | One small call ahead of a coordinator request, on the same connection | A TLS extension in each handshake, which a lookup pays 400 times. A second coordinator's confirmation, which adds a handshake to each command; so the first coordinator stays unchecked |
| Audit size | Lines expire by age only; long requests go to deduplicated files with a size limit | A size limit on lines, with which a reader could push the evidence out. Refusing requests at the limit, with which a reader could stop everyone |

Renewals took quadratic space because each event held all earlier certificates. A record now keeps 8,
and a user gets about 12 per validity period.

## What etcd 3.4 cannot do

It checks its CRL only when it accepts a connection. Restarting the members would end the open ones,
but would stall the catalog at each revocation, so the procedure for a lost host blocks its address.

## Concurrent changes

On 400 one-core servers (28 coordinators, 7 voters), about 45 of 122 simultaneous `user add` commands failed
after 30 s, with etcd timeouts, lagging caches and silent coordinators. 25 had passed. Release 8c8f859
completed all 122, in up to 40 s.

Each request did three things by itself: it announced the list to every server, each of which fetched it with a
quorum read; it listed the records of every node; and it retried its transaction against all other requests.
The table has the totals of 122 simultaneous commands on 40 local machines that share 4 cores (`-O1`, a loaded
host, temporary counters, two runs each, background traffic included).

| | Before | Shared rounds and a mutex | With group commit (chosen) |
|---|---|---|---|
| Announcement rounds | 122, 122 | 119, 121 | 16, 18 |
| `RefreshAccess` calls | 5,734, 5,734 | 5,593, 5,687 | 752, 846 |
| `GetAccessList` calls | 5,071, 5,183 | 4,898, 4,958 | 714, 812 |
| `ListRecords` calls | 5,200, 5,320 | 5,160, 5,280 | 760, 920 |
| `PutRecord` calls (854 are needed) | 2,219, 2,368 | 1,432, 1,464 | 917, 1,021 |
| etcd transactions | 1,561, 1,673 | 435, 409 | 284, 342 |
| RPC handshakes (122 are the commands') | 300, 130 | 300, 136 | 248, 122 |
| Coordinators' CPU seconds | 24, 30 | 18, 22 | 6, 8 |
| Seconds until the last command returns | 14, 17 | 11, 15 | 4, 5 |

Per user, these four calls fell from 151 to 28, and transactions from 13 to 2.6. Handshakes were a wrong guess:
servers keep their connections. Sharing rounds was not enough, because a round took the CPU from the next
transaction and ended before it. So `ChangeQueue` runs a coordinator's changes one at a time, and holds the
committed ones until it drains, for at most 3 s. A node's concurrent announcements also share their fetches.
A lone command waits for nothing.

**The fix was not run on 400 servers**, and no command failed on 40, before or after. Coordinators do not share
rounds with each other, and a queued change holds one of the 256 handler threads.
