# A node's CPU time per byte, and its rate

## Problem

The targets are 1.0 core-second per GB served and 3 GB/s with default settings. Two network threads and two large
requests at the device limited a node to 2.3 GB/s, by arithmetic.

## Changes

| Change | Gain |
|---|---|
| One network thread per CPU, up to 4; up to 4 ms of work at the device, if that is more than two requests | 3.1 to 3.4 GB/s, below. The two were not measured apart. A disk under 500 MB/s and a one-core node get no more than before |
| No `recv` before a send or after a frame while the socket is known to be empty | Two system calls fewer per call on each side, which is within the noise of `fidelis-transport` under load |
| Method names are demangled once per type | Not measured |

## Result

`bench/node_throughput.py --seconds 3 --sites 100000 --genes 4` on an idle 32-core VM (Zen 5, a virtio disk, loopback),
three alternating runs:

| | 8c8f859 | 0dc43ee |
|---|---|---|
| Region scans, 55% from the disk: core-seconds per GB | 1.88; 1.90; 1.91 | 1.98; 1.97; 1.76 |
| One node, reads of 1 MiB, 89% from the disk: core-seconds per GB | | 1.32; 1.32; 1.21 |
| The same: GB/s to 8 connections | | 3.11; 3.27; 3.38 |

The rate is met, and the CPU target is missed. On the loaded development machine, pinned to 8 cores, the reads of
1 MiB took 0.88 to 1.35 and region scans 1.56 to 2.00.

A profile of the nodes in region scans there, at 1.62:

| Part | Share |
|---|---|
| `send`, which on loopback includes the receiver's TCP work | 22% |
| AES-GCM | 21% |
| Thread switches and futexes: one disk thread per extent, then the network thread | 20% |
| `pread` and the disk's interrupts | 13% |
| Copies in user space: into OpenSSL's record, then into the send buffer | 7% |

The cipher, `send` and `pread` alone come to 0.9.

## Options that were not kept

| Option | Result |
|---|---|
| ChaCha20-Poly1305, which has AVX-512 code in OpenSSL 3.0 | `openssl speed` gave 3.6 to 4.2 GB/s against 2.4 to 3.6, and a node took 0.96 against 1.03 in two alternating runs. Dropped: the gain was seen on one CPU model, and reverses with a newer OpenSSL |
| [OpenSSL 3.6](tls-provider.md) | By its 10.5 GB/s, it would save about 0.2. It stays a build option |
| Kernel TLS | This kernel lacks it |
| Larger TLS records | 16 KiB is the protocol's limit |
| Asynchronous reads from the network thread | Not built. It would remove most of the 20% of thread switches, and is the next step |

## At c553315, and with OpenSSL 3.6

The same command, three runs each, on a machine that was otherwise about 85% idle. Core-seconds per GB:

| | OpenSSL 3.0 | Linked with 3.6 | 0.1.0, with its own cipher |
|---|---|---|---|
| One node, reads of 1 MiB | 1.23; 1.24; 1.31 | 0.96; 0.79; 0.92 | |
| The same: GB/s | 3.32; 3.26; 3.03 | 3.72; 4.01; 3.99 | |
| Region scans | 1.96; 1.84; 2.02 | 1.52; 1.51; 1.55 | 1.61; 1.56; 1.69 |
| Their share from the disk | 79% to 84% | 72% to 80% | 54% to 57% |

So the cipher alone decides the target for large reads. In their profile it has 32%, copies 9%, and `send` 35%, of which
the receiver's TCP work on loopback is 11 points and waking the receiver up to 10. Thread switches for the disk have 3% there,
so asynchronous reads would help only region scans, and were not built. The cause of those scans' higher share from the disk than in 0.1.0 is unknown.
