# Reading the code against its libraries

The code was read against the installed headers and manual pages, and doubtful cases were run. Versions:
etcd 3.4.23, htslib 1.16, ISA-L 2.30.0, OpenSSL 3.0.22, CLI11 2.1.2, intel-ipsec-mb 1.3.0, Highway 1.0.3.
[catalog.md](catalog.md) and [etcd-membership.md](etcd-membership.md) have the findings on etcd's reads,
watches and membership.

## Mismatches

| Behavior | Effect before | Fix |
|---|---|---|
| OpenSSL loads a private key of another algorithm than the certificate's into a separate slot, without an error | An Ed25519 `user.key` crashed the client with SIGSEGV | `SSL_CTX_check_private_key`; the error names the file |
| close(2): NFS reports ENOSPC and EDQUOT only at `fsync` or `close` | `view -o` and `count -o` ignored `close`, so a short export could exit with 0 | A duplicate of the descriptor is closed and checked, which covers stdout too. Not run on NFS. `fsync` was rejected: it would make every export wait for the disk |
| `fmt::print` throws when the write fails | With stderr full or closed, an acknowledged `ingest` aborted. A terminal that hangs up under the progress bar takes the same path | `print_diagnostic` ignores the failure |
| open(2) returns the lowest free number | With stdout closed, `view` wrote to one of its own descriptors and got EINVAL | Closed standard descriptors are bound to `/dev/null` first |
| stdio reports a failed write only at the flush | `status` and `user list` exited with 0 on a full disk | One flush check after every command |
| stat(2) of `.` needs search permission | `create_directories` of a relative path recursed without end in such a working directory (found by reading) | The recursion stops at `.` |
| CLI11's `AsSizeValue(true)` makes `G` decimal | `--memory-limit 2G` differed between `view` and `ingest` | Both use powers of 1,024 |
| Without AVX-512, Highway's `FirstN` converts its count to the signed lane type | A count of 128 bytes masked out a vector, so the encoder's bytes depended on the CPU | The count is bounded by the lane count |
| intel-ipsec-mb aligns `gcm_key_data` only under `#ifdef LINUX`, and its key expansion stores with `vmovdqa` | None, because the key was the first member of an allocation | `alignas(64)` |
| `imb_get_feature_flags` reads CPUID, but not XCR0 | SIGILL where the kernel leaves the ZMM state off (found by reading) | The codec's test, which reads XCR0, must pass too |
| `etcdctl` is not in the bundle, and needs the etcd CA's files | The instruction for a full catalog could not be followed as written | The page names the package and the command, which was run on a cluster without an alarm |

## Checked and found right

### etcd

| Limit or behavior | In the code |
|---|---|
| 128 operations and 1.5 MiB per transaction | Registration and recovery write at most 100 keys, recovery at most 1 MiB, and pages have 512 KiB |
| A put inside a deleted range of the same transaction is refused | Replaced pages have another digest in their prefix; `genes import` skips the deletion when the digests are equal |
| Pages of a range need one revision, which compaction can remove | The revision is pinned, and its loss restarts the load |
| The election timeout is at most 50 s and at least 5 heartbeats | The key's range ends at 50, and the heartbeat is a tenth |
| `PR_SET_PDEATHSIG` follows the forking thread, not the process | Only the supervisor's thread forks, and it outlives the member |

### htslib

Only the header and `vcf_parse` are used. Each parser thread has its own `bcf_hdr_t`, because parsing
uses the header's scratch buffer. `bcf_hdr_add_hrec` takes ownership of a duplicate. Both the return
value and `errcode` of `vcf_parse` are checked. The BCF writer checks the widths of `n_sample`, `n_fmt`,
`n_allele` and `n_info`.

40 one-record files were ingested, and `view` as VCF and as BCF was compared with `bcftools view`:
integers at each type's reserved values, NaN and infinities, 71 alleles, 255 and 257 FORMAT keys, 66,000
alleles or INFO keys, POS 0 and 2^31 - 1, END before POS, and header lines without an ID or Type or with
a repeated IDX. 30 gave the same text. 9 were refused by both. An empty FILTER column is refused here
and accepted by bcftools.

`vcf_parse` silently makes an INFO value that is not a number missing, and truncates `1.5` in an Integer
key. This stays: BCF made by bcftools has the same values, and a stricter parser would refuse such a VCF
while accepting its BCF.

### ISA-L

`ec_encode_data_update` was compared with its `_base` form for lengths 1 to 520, 10 alignments and 1 to 6
rows, in the dispatched (on an AVX-512 CPU), SSE, AVX and AVX2 forms: no difference in 124,800 cases, and
no write outside the range. So short tails need no padding. Lengths are cut to 64 KiB, within `int`.
`gf_invert_matrix` destroys its input, which is a copy. The matrix is Cauchy, so any k rows invert.

### OpenSSL

| Rule | In the code |
|---|---|
| The error queue must be empty before a call whose result goes to `SSL_get_error` | Cleared before each handshake step and each run of reads; every failure clears it |
| `SSL_write` must be repeated with the same arguments after `WANT_WRITE` | It cannot occur: the output BIO appends to memory |
| With read-ahead, records can be buffered while the socket is not readable | The socket is awaited only after `WANT_READ`; a turn that ends early reschedules itself |
| A server does not require a certificate by default | `SSL_VERIFY_FAIL_IF_NO_PEER_CERT`, and no session resumption |
| Users' certificates also have the purpose `serverAuth` | A client accepts only the role `server`. Host names are not checked, because all servers are trusted |

The RPC library context has a provider of its own, which offers part of the default provider's tables
and replaces AES-128-GCM. It was read against provider-cipher(7), and intel-ipsec-mb's header and
disassembly. The manual lets a caller pass a null list to `get_ctx_params`, which the cipher
would have dereferenced. No run had libssl pass one; it is now accepted.

| Rule | In the code |
|---|---|
| A borrowed algorithm expects its own provider's context | The provider returns the default provider's pointer, and never unloads it |
| TLS 1.3 sets a new nonce, passes the associated data in one call, and sets the tag before the final call | Any other order fails. A nonce and a tag each serve one message |
| The final call of a decryption must compare the tag | `CRYPTO_memcmp`; the library only computes it |
| The library's GCM functions return nothing on bad arguments | Key, nonce and tag sizes are checked first |
| `IMB_MGR` is not thread-safe | Only its GCM function pointers are used, which keep their state in the caller's structures |

### Files

Chunks, records and configuration are written to a new name, synced, renamed, and their directory is
synced; new directories sync their parent. After a failed `fsync` the kernel may mark the pages clean, so
a chunk's file is dropped and the tombstone log writes its entries again. Direct I/O uses buffers,
offsets and lengths that are multiples of 4,096, and falls back to the cache where the flag is refused.

## Mistakes on the command line

| Mistake | Before | Now |
|---|---|---|
| `ingest --stats chr*.bcf`, without the file name | The first input was truncated | `--stats` overwrites only a JSON object or an empty file |
| `-o` equal to `--stats`, `-S` or `-R` | The export or the list was overwritten, with exit code 0 | Refused |
| A misspelled `--node-option` on a running cluster or in `cluster configure` | Stored; every server would fail at its next start | The servers' own parsers check it first |
| `cluster up` in a directory of `user add` | Its `client.toml` and `ca.crt` would be replaced | Refused |
| An empty `--config`, `--freeze` or `--output-directory` | The default: another cluster, all samples, or a key in the working directory | Refused |
| A misspelled command | "A subcommand is required" | The near match and the list |

`tests/cluster/test_command_line.py` has a test for each row.
