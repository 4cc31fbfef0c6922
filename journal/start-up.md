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

## Result: missed

36 rows of 256 samples on 7 machines, at a load average of 70. The medians of two series of 40
interleaved runs.

| | Wall, ms | CPU, ms |
|---|---|---|
| bcftools | 8.1 and 8.3 | 7.4 and 7.5 |
| 305747b | 48 and 50 | 49 and 51 |
| 7b97b36 | 38 and 40 | 38 and 41 |

Of 36 ms in a later series, `--version` took 12 and `view -h` 26.

## What is left

The profile is flat: page faults 30%, many of them in the heaps of new threads,
the loader 13%, OpenSSL's set-up 15%, handshakes 6%. Matching bcftools needs a process that stays
connected, as the C++ and Python clients are. A resident agent for the CLI was not built.
