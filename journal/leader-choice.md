# One failure monitor, and one rule for leaders

## Problem

Nine rules moved or stopped etcd's leader. Each had its own timer and its own successor, usually the first follower, and
[H100](bugs/H100-etcd-leadership-returns-to-faulty-voter.md) and H101 came from that. Five modules counted failures or inactivity in their own
ways. None of them could run without processes and real time.

## Design

- `FailureMonitor` turns messages, responses and failures into up, slow or down. A message ends no failure, since links fail in one
  direction. `cluster/timeouts.h` has each user's thresholds.
- A former rule now only sets a `LeaderFault` on candidates. `choose_leader` takes the least severe set and keeps the leader among
  equals, so no sequence of transfers can cycle while the observations are constant. `LeaderHysteresis` is the only timer.
- `PeerTable` and `LeaderMonitor` are the former `PeerDirectory` and `LeaderElection` without their I/O, so that `liveness_test` runs the
  real decisions on a `SimulatedClock`. Its etcd is a member list and a leader; it models neither logs nor `LocalMember`.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The delay | One timer, whose limit depends on the fault | One limit: a slow disk already takes 3 samples to detect, and a removal needs no delay |
| Finding lost large packets | Reading the successor's `/metrics` before a transfer | Padding every report: the faulty machine would lose all reports, and take the catalog for lost. A flag for former failed leaders: each would still lead once |
| Replacing a paused maintenance leader | 2 probes of 2.5 s, formerly 3 of 2 s | 3 probes of 1.5 s: a leader that always answers in 2 s would be replaced. Plain inactivity: a follower whose own partition has just ended would replace a healthy leader |

## What failed

The first version probed only the successors of a leader's own transfer and of a rejoin. Seed 4 of the H100 simulation showed that a
follower still took the leadership for itself, although it lost large packets. A machine cannot probe that on itself, so it now prefers
another follower.

## Not moved

`StartMonitor` and `CommitMonitor` keep their rules, and take their time from the injected clock. `LocalMember`'s restart delays and the
maintenance leader's `InventoryPoller` still read the system's clock.
