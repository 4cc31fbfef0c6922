# Leads in memory and threads

A model tried these on local clusters of 9 machines. Each figure is one run, in MiB at the least accepted limit.

| Lead | What was run or read | Result |
|---|---|---|
| The exemption for 64M omits failed machines | `view` of 20,000 and 30,000 samples with 3 machines down | Fixed as M42 |
| Other query shapes exceed the least limit | With 3 machines down: `score` 252 at 341M; `count --per-sample` of 400,000 samples 74 at 153M; `view --all-sites` 242 at 320M; `calls` 111 at 158M | Not reproduced after M37 to M41. The figures per sample are still fitted. `UsageReader` was not tried |
| A masked PGEN's tiles take 8 times their share after a failed sparse read | Corrupt pages in the sparse chunks | Fixed as M43 |
| A tile that changes to a sample-major source keeps its estimate | `view` of 60,000 samples took 118 at 128M when 3 machines were killed during it. A PGEN whose sparse reads failed took 168 at 72M | Fixed as M43 |
| Python's `scan` of 500,000 samples (M18) | Not run | Untried |
| The remainders of M3, M5, M31, M32 and M34 | The C++ API's header texts are in the least limit. The others were not run | Untried |
| One sample's long string pads a whole row | Not run. The estimate has no size for such a field, and the manual leaves the rows of one position beyond the limit | Untried |
| A coordinator's growth (M35) | Not run | Untried |
| Clients abort without thread IDs | `pthread_create()` failed from its 1st to 11th call on: 40 runs of `view`, `count`, `calls` and `status`. Python's `read` likewise, 8 runs | Refuted for these: each succeeded, or reported the lack of threads |
| A failed allocation ends a client | `count`, `calls`, `--per-sample`, `--groups` and PGEN under 22 values of `ulimit -v` each | Refuted for these: each succeeded, or exited with 1 and the message. `score`, backups, Python and the servers were not tried |
| A running erasure delays its stripe's repairs (D76) | The scheduler's simulation | Fixed under D76 |
| A fork during a library's own import (H118) | The imports of each Python method were traced: `to_xarray()` and `open_dataset()` had unguarded ones | Fixed under H118 |
| A new leader forgets a reported wrong decode (H119) | Read only: scans use other sources meanwhile, and the next wrong decode reports it again | The repair is later; no answer is affected |
| A record of under 128 bytes has a checksum of 16 bits (H119) | Read only. It is the last check only if parity is wrong under valid page checksums and the spare chunk is slow or down | Breaks no promise, as H119's file shows |
