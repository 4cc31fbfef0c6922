# L8: A drain missed a stripe in flight

**Found by** a model that tested the operator's procedures.

**How it showed.** Four drains exited with 0 while an ingest wrote a stripe to those machines. The ingest was acknowledged, and with the
machines switched off the batch was unreadable.

**Cause.** Drains were checked only when a stripe was placed. A placed stripe has no record, so the drain did not wait for it, and its record was accepted afterwards.

**Fix.** `record_stripe` refuses a stripe with a primary on a drained machine, and its transaction requires the revision of the drains. So a stripe is
either recorded before the drain, which then waits for it, or never recorded there. The writer places the refused chunks again; part writers use the same code.
If fewer machines remain than the stripe has slots, the ingest is refused by name, and a repeat uses narrower stripes.

**Options.** Refusing at the commit would leave recorded stripes on machines that are already off, and fail the ingest where writing again succeeds. Making the drain wait for
open ingests would hold it for days behind an uncommitted part.

**Tests.** `test_drain_covers_stripe_in_flight`; `test_stripe_in_flight_is_written_again_to_undrained_machines` and
`test_ingest_whose_stripes_no_longer_fit_is_refused_and_can_be_repeated`.

**Cost.** One more comparison in each stripe's transaction.

**The chunk that stayed behind.** A model that tested the fix found that the drain exited with 0 while the unrecorded stripe's chunk was still on the machine, where a later erasure missed it
(`test_drained_machine_loses_stripe_in_flight`). Waiting would hold the drain behind a suspended ingest, so the drain now deletes such chunks. The leader's inventory request also tells a node that it is
drained, and it then refuses ingests, so nothing arrives after the exit.

The drain may be cancelled and the stripe recorded while the deletion is in flight. So the chunk is marked, the catalog is read again, and the nodes are asked for a commit record; the inventory request that precedes
an acknowledgment removes the mark, or finds the chunk absent and awaits its repair. If more than 3 such drains are cancelled under one stripe, that ingest cannot commit and must be repeated.
Tests: `test_drained_node_refuses_a_stripe_that_was_placed_before`, `test_chunk_that_a_cancelled_drain_deleted_is_rebuilt_before_the_commit`, `DeletionTest.ChunkThatACommitHasConfirmedSurvivesADelayedDeletion`.

**Regression tests.**

- `tests/fault/test_erasure_completeness.py::test_drained_machine_loses_stripe_in_flight`
- `tests/fault/test_ingest_acknowledgment.py::test_drain_covers_stripe_in_flight`
