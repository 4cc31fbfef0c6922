# L58: a killed writer's stripe replaced one with too few chunks

Status: fixed.

- **Found by** a model, from reading the fix of L50, and then reproduced on 10 machines.
- **Symptom.** Beside 3 stale chunks of [L42](L42-stale-chunk-drops-intact-batch.md), the batch's own stripe was missing, or had only one chunk of its erased version.
  The recovery restored the killed writer's stripe and exited with 0. If the chunks were missing from live machines, it needed no `--allow-incomplete`.
- **Cause.** The only readable content of a stripe was taken without proof.
- **Fix.** A recovery restores only the content with the recorded [origin ID](../stripe-origins.md). Without that event, a content needs the part's file digests or the operator's choice if
  an erased version exists that nothing links to it, or if its index follows a recovery and it has only ingested primaries on at most 3 machines.
- **Options.** Verifying every part's file digests would decode the whole store in one thread. Verifying only while machines are absent would miss empty disks.
- **Test.** `test_stale_content_does_not_replace_an_absent_stripe`, `test_stale_content_does_not_replace_an_unreadable_erasure`.
- **Cost.** Without the event, a recovery can now ask for a choice after 3 losses, if such a stripe has at most 3 data slots and no secondary, and another stripe of its part is erased.
- **Remainder,** reproduced by a second model and fixed. Without the event, a stale stripe on 4 machines counted as complete, and replaced an absent one with exit code 0.
  From the third epoch on, every unerased stripe whose index follows a recovery now needs the same proof (`test_complete_stale_stripe_needs_a_choice_without_the_origin_event`).
  A store with two earlier recoveries that loses its catalog before the event therefore decodes those parts, and asks for a choice if another of their stripes is erased.
  The error lists up to 100 stripes at once.
