# Leads: hung or slow disks make a commit time out

A model tried two leads of the model that tested the part `ledger`. Neither commit failed.

- **A repair alternates between 2 machines with hung disks.** Of 9 machines with 3, 5 or 8 nodes each, the 2 emptiest had a hung
  `fsync`, and a chunk of a finished part was lost. The repair does alternate, because a failure takes 30 s and the first exclusion
  10 s. But in 5 runs the commit succeeded, after 50 to 74 s of its 120 s. In the run whose node logs were read, a write of the machine
  list made the remaining hung disks stall together. Extending each exclusion by 3 times the failed job's duration ended the
  alternation, but gave 66 s against 74 s in one run each, so it was not kept.
- **Events starve a commit that waits for a slow disk.** With a delay of 1 s on one of 9 machines and 4 loops of `freeze create`, the
  commit took 6 s, in one run. Each event waits for the disks too: only 6 freezes were created.
