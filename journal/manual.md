# The manual, its examples and its thresholds

## Problem

`docs/` had 37 pages and 12 format documents in one list, with about 70,000 words. A page mixed a task with every rule of its
subject, so an operator found a rack's loss in four of them. Timeouts were repeated in prose, and no test compared them with the source.

## Layout

| Option | Result |
|---|---|
| Cut the pages to 12,000 words | Not tried. Most sentences state a rule that a test relies on, and would be lost |
| Move them whole to `reference/` and `internals/`, and write `guide/` and `operations/` anew, by task | Chosen. The reference is as long as before |

## Examples

The guide's pages share one local store, and `tests/python/test_manual.py` runs their code blocks in order, with the output that they
show. It also runs the operators' rehearsal. The two tests took 12 and 31 s on 2 cores. A block for real hosts, Slurm or VEP cannot run
there, so `tests/docs` checks only that its options exist.

A model also followed the operations pages on 14 hosts of `cluster configure` with loopback addresses, without the package and systemd.
A rack's restart, its destruction, the drain and revocation of its hosts and a new rack all worked, and the records stayed the same. A first
attempt had the coordinators under `nice -n 10`, in one scheduling group with everything else on 2 cores of a machine with a load above 500.
There the catalog lost its quorum for minutes. The second had no `nice` and a session per server; CPU starvation is the inferred cause.

Running the examples found:

- [D72](bugs/D72-status-hides-needed-recovery.md): `status` did not name a needed catalog recovery.
- A script that waited for all machines to be live would never end, because `status` keeps listing retired hosts. The page now names the restarted ones.
- The README's advice for removing a withdrawn sample's private variants was refused without a repeated `--unlisted`.
- A batch with `--position-fields GT` takes 1.24 times one layout with its sparse chunks: 1,024 samples by 18,738 sites, on 24 machines.

## Thresholds

| Option | Why, or why not |
|---|---|
| A command that prints the constants | Most are private to one source file, and would have to move into headers that the whole program includes |
| A marker comment at each constant | It would scatter the table's order and wording over 40 files |
| A list of files and symbols, whose initializers a script parses | Chosen. It needs no build. A renamed or ambiguous symbol fails the test, and so does a changed value |

The table has the values that a user or an operator can meet. The read path's tuning and the protocols' retry delays stay in their
internals pages, where no test checks them. So do a few values that are no named constant, such as an admin's shortened replacement timeout.
