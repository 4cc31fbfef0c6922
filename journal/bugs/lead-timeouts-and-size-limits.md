# Leads: timeouts and size limits

A model checked these leads on outages.

## Repeated `kBusy` extends a timeout without bound

That is intended while a server is overloaded (AVL4), so the question was whether a lasting fault passes for overload. On 7 machines, these
were paused in turn: 4 machines, 4 coordinators, 4 and 7 nodes, 4 and 7 etcd members. `view` and `freeze create` failed after 30 to 32 s and
`ingest` after 40 s, except that `view` succeeded without etcd. A hung disk answers `kBusy` for only 120 s. Not shown; nothing was changed.

## A client's own pause counts against its timeout

For reads this was [H44](H44-suspended-query-fails.md). A write times out by design.

## A commit and an abort that overlap can both fail

This was only read. A node records an abort only for an attempt that a catalog lists as aborted, and one catalog cannot both commit and
abort an attempt, because each compares its record's revision. So it needs two diverged catalogs, where failing both is
[the safe outcome](../deletion.md). Earlier, 227 races did not show it.

## A catalog page can exceed 2 GiB

A coordinator loaded 10,000 values per response, and a manifest's page has 512 KiB. Now only stripes are read 10,000 at a time, and other
keys 200 at a time. A catalog of 2 GiB was not built, so the failure was not shown and has no test. With 120 MiB of manifests, a restarted
coordinator loaded the catalog before and after, with peaks of 677 and 612 MiB.

## A site chunk has no byte limit at ingest

Since [M7](M7-ingest-memory-with-large-sites.md), a group's sites take at most a sixteenth of the memory limit. Above a limit of 128G
that could exceed a chunk's 8 GiB, so it is now also at most 4 GiB. That size was not run.
