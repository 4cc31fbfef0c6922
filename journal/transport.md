# Transport

## Problem

A region scan talks to every node, so 120 users make 48,000 connections on 400 servers. The
transport has to carry bulk pages near the speed of the cipher, tell a paused server from a busy
one, and keep a slow reader from holding anyone else up.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| gRPC | 0.67 GB/s with TLS in the design's prototype | Slowest, and copies bulk bytes through protobuf. Not built. |
| `asio::ssl::stream` | 0.85-1.3 GB/s in the design's prototype | Copies through a BIO pair and sends one record per system call. Not built. |
| A thread per connection | Not measured | 48,000 threads on a one-machine test. Not built. |
| OpenSSL on Asio's readiness waits, 256 KiB per `send` | See below | Chosen. |

`fidelis-transport`, one thread on each side, CPU time of both sides together:

| Run | 1 MiB responses | 16 KiB responses | Empty call | New client, handshake and call |
|---|---|---|---|---|
| Machine under a load of about 9 | 1.04 GB/s, 1.53 ms per MiB | 43 us each | 216 us | 5.0 ms |

In that run's profile the cipher took 45% and the kernel 40%, so at most 15% is ours to remove.

## Decisions

- **Unary calls, no streams.** The design had nodes stream on credit. A window of outstanding reads
  is the same credit, and makes a read the unit of retry, hedging and cancellation.
- **Callbacks and threads, no coroutines.** Control logic blocks on worker threads, which avoids
  the coroutine lifetime faults and keeps Asio's compile time out of most files.
- **The server sends keepalives.** The first plan had the client send pings. A ping queues behind
  an upload, and is not read while the server applies backpressure, so both would have looked like
  a dead server. A server that owes a response now sends 24 bytes every 40 ms.
- **Metrics without prometheus-cpp.** `prometheus-cpp-dev` needs `libcurl4-openssl-dev`, and apt
  refuses to install that together with `libhts-dev`. The text format is 100 lines.

## CPU per byte and per connection

T3 counts the servers' CPU, and a cell is about 2 bytes, so each ns per byte costs 2 ns of a budget
of about 7 per cell. On the development CPU (Zen 5) `openssl speed` gave 2.2 GB/s for AES-128-GCM
under load and 3.1 to 3.7 GB/s idle: OpenSSL 3.0 has no VAES code. In a profile of new connections
most of the time was libcrypto outside its arithmetic, because 3.0 builds a chain of all decoders and
key types for each certificate that it parses.

`fidelis-transport` on an idle 32-core machine, CPU of both sides, 3 alternating runs:

| | 305747b | 13db3d1 | The change that affects it |
|---|---|---|---|
| 1 MiB responses, ms each | 1.89 to 2.31 | 1.47 to 1.70 | The VAES cipher, and recycled receive buffers |
| New client, handshake and call, ms | 3.2 to 4.4 | 2.3 to 2.9 | A library context with 12 algorithms |
| Empty call, us | 175 to 186 | 140 to 164 | None; it is 4 thread wake-ups, and shows the noise |

The cipher by itself, on the loaded machine: 2.60 to 1.73 ms per MiB. The short list by itself: 8.9
to 6.5 ms per new client. One run each.

A cold scan of 457 MB, six times, under `perf` on the loaded machine, one run each:

| Samples, at 5,000 per second | Disk threads | Network threads | ns per byte |
|---|---|---|---|
| Pages from mimalloc | 18,694 | 18,939 | 2.7 |
| Pages from an arena on huge pages; one spare send buffer per thread | 4,692 | 14,557 | 1.4 |

The arena accounts for the first column: each direct read had faulted its buffer in page by page, and
each eviction had returned it with `madvise`.

What is left of a 1 MiB call: the kernel 53% (two copies, clearing socket pages, wake-ups), copies in
user space 15%, the cipher about 14%, OpenSSL's record handling and allocation 13%. The aim of well
under 1 ns per byte is missed: both sides together take 1.1 to 1.6, and the kernel alone about 0.7.

| Option | Result |
|---|---|
| Our own TLS record layer after the handshake | Not built. It would remove at most the 28% of copies and record handling, about 0.7 ns per cell, and would make us the maintainers of a security protocol's state. |
| Kernel TLS | This kernel lacks it. |
| `SO_RCVLOWAT` of 240 kB inside large frames, for fewer wake-ups | 1.09 to 1.25 ms per MiB against 1.08 to 1.29, 4 alternating runs. No gain, and it would hide a slow peer's progress from the silence detection. Dropped. |
| Session tickets | Not built. A ticket holds the peer's certificate, which OpenSSL would parse again. |
| Direct reads through io_uring or AIO | Not built. After the arena the disk threads are a quarter of a node's CPU. |
