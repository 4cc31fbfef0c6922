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
