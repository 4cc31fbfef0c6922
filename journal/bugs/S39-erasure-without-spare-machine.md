# S39: after drains, a machine that is down holds back an erasure on all others

Status: fixed. Since [S78](S78-erasure-waits-after-drains.md), the erasure needs no command of the operator.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** The stripes of 10 machines have 7 slots. With 1 machine retired and 3 down, or 3 retired and 1 down, all 6 live machines
  keep the withdrawn cells until a machine returns or is added. No query returns them, and `status` reports the erasure as pending.
- **Cause.** A stripe is rewritten only once it has all its primaries, and a missing one has no machine to go to. An ingest leaves 3
  machines to spare, but `admin drain` may use them up.
- **Done.** `status` and a timeout of `wait` say how many machines the erasure needs (`erasure.required_machine_count`). They gave no cause.
- **Fix.** [`admin restripe`](../restripe.md) rewrites the batch with stripes that fit the remaining machines, and the erasure then proceeds. It runs on a server, with
  `--node-config`, since no user may read the withdrawn cells. Maintenance does not start it: at 7 machines it raises the stored bytes from 2.75 to 5 times one layout.
- **Rejected options.**
  - Rewriting only the live machines' slots, or putting two primaries on one machine. The old chunks on the absent machines then no
    longer count when those return. With 3 absent, the stripe has no redundancy until their slots are rebuilt, and one failed disk
    loses the other samples' cells.
  - Keeping the old chunks until then. Those are the cells that the erasure must delete.
  - Refusing a drain that leaves fewer than 3 spare machines. A cluster of up to 23 machines then could not retire any, not even a
    dead or stolen one, and every later erasure would wait for that machine forever.
- **Tests.** `test_erasure_without_spare_machine` runs that command, and checks that no live machine keeps an unerased stripe.
  `test_status_names_the_machines_that_an_erasure_lacks` covers the report.
- **Cost.** While an erasure is pending on fewer than 20 usable machines, `status` parses the records of its stripes that lack a chunk.

**Regression tests.**

- `tests/fault/test_erasure_progress.py::test_erasure_without_spare_machine`
