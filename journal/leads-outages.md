# Leads on outages and other promises

"Read" means that a model read the code or the journal, and ran nothing for that lead.

| Lead | What was run or read | Result |
|---|---|---|
| A query races with the first `genes import` | A query stopped after its first response, an ingest and the import | Fixed as W219 |
| The probe of W157 beside a lost site chunk | A store of 727122b. Those of 0.2.0 and 0.3.0 take the same path, and were not run | Fixed with H164 |
| W208 over three generations | Three losses of all disks, and two restores | Fixed as W220 |
| `wait` returns while `record_margin` is negative | ENOSPC on all 7 machines, which then ended | Fixed as H165 |
| The rack labels `1` and `1.0` | `cluster configure` | Fixed with L80 |
| A failed `user add` leaves its directory | A refused role | Fixed as D108. After a timeout the key stays, for the repeat |
| A commit that loses to an abort | The commit stopped at each of its responses | Exactly one of them succeeded each time. The message is fixed as D109. That both can fail on diverged catalogs was only read: it is the chosen design of `deletion.md`, and acknowledges nothing |
| H39 and H144 with a slower link | Round trips of 2.8 and 4 s | It showed, and is fixed with H144 |
| At etcd's quota, a backup leaves out a batch with a pending erasure | A withdrawal during a pause, freezes until the quota, and `backup create` | It shows, as documented: exit code 1 names the batch and the erasure, and the other batch is copied. An erasure needs catalog writes, and a backup copies no withdrawn cell |
| Concurrent `user add` | 128 at once on 14 machines, once | Not reproduced: none failed, and the slowest took 5.5 s. The 400 and 1,000 machines of the reports were not tried |
| H72: a query of an unmeasured batch waits for the end of a series of withdrawals | Read | Still so. It needs a batch before 0.2.0 that the leader has not measured, and a sample of unknown ploidy. Not run |
| H62: a scrub pass starts again after an election | Read: `Scrubber` keeps a pass's progress in memory | Still so. It needs elections that are more frequent than a pass is long, and broken links no longer cause those. Not run |
| D72: `status` takes 30 s to name the recovery | Read | Bounded, and by design: a final error would end a `wait` during a recovery |
| H103: a recovery forgets the accepted damage | A recovery after `admin accept-damage` | Fixed as D106 |
| W117 with 4 reinstalled voters and 3 that are off | An ordinary recovery, and an admission beside a standby's membership | Both showed, and are fixed with W117 |
| An ingest beside a batch that 3 new directories and another fault leave unreadable | A machine that is down, and lost chunk files | Open as D118 |
| A pause in the history that loses a merge | A fork with a pause in the shorter history | Open as D107 |
| `check-stop` beside a restripe | Three stages of a restripe, one without stripes | Its answers were right. By reading, it considers the widths of open ingests, and not that of a restripe |
| S78 may leave a lower margin after machines return | 24 rounds on 10 to 23 machines, with the margins from the chunk files | No promised margin was lower after `wait`. Before it, open as L98 |
| Slow disks beside wrong parity; H106; H97; H40; H104; S59; H95; the size limits; paused racks during a scan or a backup; restripes beside withdrawals | Nothing | Untried here |
