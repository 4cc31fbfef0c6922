# Request IDs

Writes were hedged, and each handler had its own deduplication or none. With a proxy that delays one
request, commit 8c8f859 revoked a later user of the same name, also when the client had been told
"unknown user", and refused a retried `freeze create` after another commit.

These options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Run the handler again, and skip its transactions | A renewal would return a certificate that the catalog does not list |
| Mark the request as done in its first transaction | A withdrawal has one event per batch, and would be acknowledged half done |
| Expire outcomes by time | A paused coordinator reads a request arbitrarily late, and no decision uses the wall clock |
| A fixed number of keys with lists of outcomes | Unrelated writes conflict, and each rewrites the others' responses |
| One key per outcome, and the revision of the newest deleted one | Chosen. It costs one read before each write, which also finds a live coordinator |

Refusals are stored too, since a delayed copy could otherwise succeed later.

Renewals, stripe records, commits and aborts have no outcome. Their attempt ID is never reused, and its
states only advance. A large ingest would also replace all 1,024 outcomes while a commit waits for a
repair, and that commit would then be refused.

A pause used to be sent again until the transfers had ended. A stored outcome would answer the second
copy at once, so the wait is now a separate read.
