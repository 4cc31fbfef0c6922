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
