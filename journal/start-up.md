# What a command costs before its first byte

## Problem

`fidelis view` took 49 ms for 36 rows, where bcftools took 7.5 and a connected client 7.9. That
decides T1b and T3 on small inputs.

## Timeline

One traced lookup across 4 tiles on the loaded machine, after the changes to TLS in
[transport.md](transport.md). Times there are two to three times those of an idle machine.

| ms | Step |
|---|---|
| 15 of CPU | Before `main`: mapping 20 libraries, 11,000 symbol lookups, 600 page faults |
| 1.2 | Building and parsing the command line |
| 5.7 | OpenSSL: initialization, the library contexts, the certificate files |
| 4.3 | The coordinator's connection and handshake |
| 4.5 | The nodes' handshakes, in parallel |
| 7 | Index, edge page, cells and decoding |
| 2.4 | Joining threads and closing connections |

## Changes

CPU of `fidelis --version`, median (minimum) of 40 interleaved runs on the loaded machine.
`bcftools --version` took 3.0 (1.9).

| Variant | ms | Kept |
|---|---|---|
| All libraries shared | 12.7 (10.2) | |
| protobuf static; spdlog and toml++ from their headers | 10.8 (7.7) | Yes. The lookup fell from 24.1 (15.3) to 19.7 (13.8) |
| The same, not position-independent | 11.6 (9.2) | No |
| The same, with OpenSSL static | 10.6 (7.7) | No: no gain, and the system's updates would not apply |
| OpenSSL static, and not position-independent | 9.4 (7.0) | No: the gain does not pay for losing address randomization |

Debian has no archives of fmt, ISA-L, mimalloc or htscodecs, so a fully static program would need
their sources.

Wrong guess: that OpenSSL's tables of legacy names, 5% of a lookup, could be left out with
`OPENSSL_INIT_NO_ADD_ALL_DIGESTS`. It then rates every certificate as "ca md too weak".

## Result of the first attempt

36 rows of 256 samples on 7 machines, at a load average of 70. The medians of two series of 40
interleaved runs.

| | Wall, ms | CPU, ms |
|---|---|---|
| bcftools | 8.1 and 8.3 | 7.4 and 7.5 |
| 305747b | 48 and 50 | 49 and 51 |
| 7b97b36 | 38 and 40 | 38 and 41 |

Of 36 ms in a later series, `--version` took 12 and `view -h` 26.

## What it left

The profile is flat: page faults 30%, many of them in the heaps of new threads,
the loader 13%, OpenSSL's set-up 15%, handshakes 6%. Matching bcftools needs a process that stays
connected, as the C++ and Python clients are. A resident agent for the CLI was not built.

## Second attempt

A profile with call graphs of 60 lookups was flat as before, so each part was removed by itself.
The shares are of the process's CPU time. The development machine had a load of 75 to 250 on 32
cores; the runs alternated.

| Change | Measure | Before | After |
|---|---|---|---|
| OpenSSL static | CPU of `--version`, ms; median of 100 | 11.1 | 9.2 |
| htslib static too | The same | 9.2 | 8.3 |
| zlib, zstd and libdeflate static; relative relocations packed, which was not kept | The same | 11.4 | 11.1 |
| No `openssl.cnf` and no legacy cipher names | Share of reading the file and of the three name tables | 7.4% | Not isolated |
| The VAES functions called directly, without an `IMB_MGR` | Share | 1.9% | 0 |
| Method names from `typeid`, because `GetTypeName()` builds the descriptors | Share | 3.6% | 0 |
| The last three together | CPU of a lookup, ms; median of 30 | 24.5 | 21.5 |
| `view` ends without joining its threads | Wall time of a genome of 45,000 rows, ms; median of 20 | 40.6 | 34.3 |
| The descriptor table is enlarged before the first thread starts | Wall time of a lookup on 40 nodes, ms; median of 15 at real-time priority | 65.5 | 34.1 |

The first attempt had rejected a static OpenSSL because the system's updates would not apply. The
packages carry their own copy anyway.

On an idle 32-core Zen 3 machine, before and after all but the last row; wall time in ms, medians of 11:

| | 9cb8b24 | 1989642 |
|---|---|---|
| `--version` | 10.5 | 5.9 |
| `view -h` | 20.3 | 12.6 |
| A lookup in one sample | 22.0 | 18.5 |
| A genome of 45,000 rows | 35.2 | 26.4 |

Found on the way:

- The programs of the build tree had the RPATH `::::::::::::::`, which CMake reserves for the
  installation. An empty entry is the working directory, so they loaded libraries from there first.
  Removing it gained no measurable time.
- `libcrypto.a` and ISA-L both define `gf_mul`. Linked statically, OpenSSL's replaced ISA-L's, and
  the first parity computation crashed. It is the only such symbol.
- The descriptor table's stall did not show at first, because the measuring shell had passed on
  descriptor 251 and with it a table of 256.
- A static libstdc++ gains nothing, because Debian's mimalloc loads the shared one.

What is left of the genome's 26 ms: 6 before `main` ends parsing, 7 for OpenSSL's set-up, the
coordinator's handshake and the plan, 6 for the node's handshake and two reads, and 7 for decoding
on new threads and unmapping their memory. The last takes 8,000 page faults. Heaps on huge pages
took 27.9 ms, and 4, 5 and 8 threads 27.3, 28.3 and 28.2. Starting the workers during the node's
handshake gained nothing: 33.1 to 34.6 ms against 34.0 on the loaded machine.
