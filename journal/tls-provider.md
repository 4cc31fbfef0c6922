# OpenSSL's cipher in place of our own provider

## Problem

The provider of [transport.md](transport.md) wrapped Intel's IPsec Multi-Buffer AES-GCM and a short
list of OpenSSL's algorithms. It showed no defect, but it declared symbols that the library's headers
do not export, and its private library context ignored `openssl.cnf`, so a site could not use its FIPS
provider. Connections also never updated their keys, and those between servers last for months.

## Options

`fidelis-transport` of 8c8f859, optimized, with only the library context and the linked OpenSSL
changed. CPU time of both sides together, 5 alternating runs on 32 AMD EPYC cores with VAES under a
load of about 40, which inflates all figures.

| Option | ms per MiB: median (range) | New client, handshake and call, ms | `openssl speed`, 16 KiB, one run |
|---|---|---|---|
| Own provider on OpenSSL 3.0.19 | 1.50 (1.38 to 1.64) | 6.0 (5.3 to 6.1) | |
| Debian 12's OpenSSL 3.0.19 | 2.48 (2.40 to 2.65) | 8.2 (7.4 to 8.8) | 2.8 GB/s |
| conda-forge's OpenSSL 3.6.4 | 1.60 (1.43 to 1.68) | 5.8 (5.0 to 5.9) | 10.5 GB/s |

## Decision

The provider is deleted; 8c8f859 has it. On plain Debian 12 that costs 1.0 ms per MiB for both sides
together, and 2.2 ms per new client. The estimate beforehand was 0.55 ms per MiB. With OpenSSL 3.6
both figures are within the noise of the provider's, so the build takes `OPENSSL_ROOT_DIR`. Debian 12
has only 3.0, which stays the default because it needs no second package source.

A CLI call now reads `openssl.cnf` again ([start-up.md](start-up.md)); that was not timed by itself.

Each direction updates its key after 64 MiB, far below the 2^24.5 records of RFC 8446. An update is
one key derivation and one short record without a round trip, so it was not timed either.
