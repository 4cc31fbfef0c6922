# Stripe origins

## Problem

727122b could issue one stripe index to two writers of a part, and its chunks do not name their writer. A recovery had to infer the batch's content
from chunk counts, locations and digests. Each inference caused or left a bug: [L42](bugs/L42-stale-chunk-drops-intact-batch.md), L50, L52, L53,
[L54](bugs/L54-stale-parity-blocks-finished-erasure.md) and [L58](bugs/L58-stale-stripe-replaces-unreadable-one.md). The catalog knows the answer until it is lost.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Another rule at recovery | L42 lists states with equal chunks and opposite right answers |
| An event with each stripe's digests, and one after each finished erasure | Each withdrawal adds events for every stripe, and the deletion of the old version must wait for them |
| Rewrite the trailers with a writer ID | Writes every chunk again, and an absent machine returns with old trailers |
| One event with each stripe's ID, which every later erasure copies into its trailers | Chosen. The ID never changes, so a finished erasure needs no event |

With the ID, such a stripe is like one with a writer ID: all candidates are versions of one content, and the one with the most readable slots is safe.
An interrupted erasure loses to its origin (L53), and a finished one has no rival (L54).

The IDs belong to a manifest or a part's writer, not to the attempt, because two histories can commit one attempt with different stripes (L47).
The key is the digest of the value, so a merge keeps the IDs of both histories without a new rule.

A stale chunk still counts where its digest is the recorded one, since two writers of a part often share tiles.

## Without the event

The earlier proofs remain for a catalog that is lost before the upgraded servers have run. Where they fail, the error lists the origin IDs, and
`--choose-content` supplies what the event would have. A choice never overrides an event.

`recover-catalog` on a current catalog used to change nothing, so `--allow-incomplete` was final unless a returning machine had an unknown record.
It now checks the omitted batches without writing. It starts an epoch only if one is readable and a dry run neither stops nor drops a batch, because that fences a serving catalog
([L61](bugs/L61-restoration-drops-finished-parts.md), [H105](bugs/H105-restoration-stops-serving-catalog.md)).
Adding the batch to the running catalog was rejected: names, withdrawals and freezes since the omission would need a second copy of the merge's rules.

## Cost

Up to 15 bytes per stripe of a part of format 2, in an event and in its key, and 9 bytes in the record of such a stripe after an erasure. Other batches get neither.
