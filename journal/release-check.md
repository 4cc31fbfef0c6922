# The release check of 0.3.0

A model ran these checks on a shared 32-core machine with a load average of 160 to 500, so no time here is a benchmark.

## The examples of 0.2.0

The programs of 94cd9eca set up 14 hosts on loopback addresses from an inventory in that version's form, with its node options for
rotating disks. They stored 5 batches of 150 samples: from a file, in parts, from a pipe into a part, and with `--unlisted reference
--position-fields GT`. They then imported genes, made a freeze, added and revoked users, withdrew 3 samples and a batch, and ran `wait`.

32 commands then ran on that store: each query of that version's README and pages, the three shell scripts of `docs/examples` with plink2
and bcftools, and the listings. Their output was compared with that of the old programs.

| Today's programs | Result |
|---|---|
| Just started on the old directories, with the old configuration files | All equal |
| After `wait` and `genes import` | All equal. `status --json`, `--stats` and the listings have every former key |
| After labelling 7 racks with `cluster configure`, and `wait` | All equal. A scrub found no damage |
| With one of those racks killed | All equal |
| On a new store, set up and filled by the same commands | Equal but for times and serial numbers |

An old client is refused by its wire version. Every configuration key, metric and alert of the old pages is still in the source.
The old Python blocks, on Dask and Arrow too, and `sgkit_allele_counts.py` ran unchanged, and their row and allele counts equal the CLI's.
Both old C++ examples built with g++ against the installed API; their rows and DP sums equal those of `view` and bcftools.
Nothing broke. The table's runs were made twice, the second at 473a8c59. Slurm's and systemd's commands were not run.

## Stored formats

`test_stored_formats.py` and `test_upgrade.py` pass for formats 1 to 3. `tests/fixtures/format-4` is new. The promise check's reference model confirmed its
expected answers, and its two tests passed 18 of 18 runs. Its writer first ingests with 7 machines drained, because `admin restripe` otherwise has nothing to do.

| Format | Introduced by |
|---|---|
| Data directory 4 | a92e4e10 |
| Wire 4 | dedae025 |
| Position-major chunk 2 | b1b03105 |
| Sparse chunk 2 | f77837ff; its version 1, from 1466f5f6, was never released |
| Its carrier, counts and genotype sections, each version 1 | a83b93f9, 6c407c66, cb9d8d26 |
| Manifest profile 2 | fce32f6e |
| Backup 1 | 8c13ab86 |

## Packages

In a fresh clone on Debian 12, without `../shared`:

- `make demo` passed.
- The unpacked `.deb` ran 14 machines in 7 racks. Its CLI, the wheel and `pip install git+file://...`, each outside the clone, returned a gene
  and a genome equal to bcftools', also with 3 machines killed.
- All 2,174 tests were collected. Of the 9 files that name those inputs, 23 tests passed and 50 were skipped.

`make packages` is new. The earlier build embedded OpenSSL 3.0.19 while Debian had 3.0.22, because nothing upgraded an installed package.

| Option | Why not |
|---|---|
| Upgrade in every `make build` | It needs the network and root each time, and changes the compiler under a developer |
| `apt-get install` of the named packages | It leaves their dependencies, such as liblzma and libstdc++, which the packages also contain |
| Reuse `build/release` | dpkg keeps a file's build time, which can precede the last link, so Ninja might keep the old archive's code |

On Debian 12 its upgrade was only simulated, with `apt-get -s`, since other builds shared the machine: 90 packages, with OpenSSL and liblzma. Its other steps ran.
The `.deb` now requires the glibc version of the host that built it.

## Debian 13

A root from debootstrap had etcd 3.5.16, OpenSSL 3.5.10, htslib 1.21, Boost 1.83, Highway 1.2 and mimalloc 3.0.1.

| Failure | Cause | Fix |
|---|---|---|
| No `libboost1.81-dev` | | `libboost-dev` there |
| The codec did not compile | Highway has new x86 targets | Disable all but the three that have kernels |
| Two more compile errors | mimalloc renamed options, and `std::bit_width()` returns `int` | |
| **etcd's errors were read as empty answers** | grpc-gateway 2 | [L64](bugs/L64-etcd-errors-read-as-success.md) |
| **`rpc_test` crashed in `free()`, or received wrong replies** | mimalloc 3.0.1, see below | Link only mimalloc 2 |
| A repeated FORMAT key had another error, or could lose its values | htslib drops the second one | The parser checks for it |
| Tests that read `bcftools view -Ou`, or write with the mode `wbu` | htslib writes BGZF blocks even then | They decompress it |
| A test of AF's text | htslib rounds a tie to an even digit, and 1.16 rounded it up | Fidelis keeps its text on both systems |
| `test_etcd_defragmentation.py` found a withdrawn manifest's key | Probably a tombstone, which etcd keeps at the compaction's revision | The test looks for a key with a value, and passes on both systems |
| Tests that expire a certificate | `openssl x509` refuses negative days | They pass dates |

`RpcTest.ConcurrentCallsReturnTheirOwnAttachments` failed 20 of 20 runs with mimalloc 3.0.1. The same binary passed 20 of 20 with Debian 12's
mimalloc 2.0.9 preloaded, and 20 of 20 with glibc's allocator. The defect inside mimalloc was not located. jemalloc and tcmalloc were not tried.

**`make demo` passed with both of the bold bugs present.** The unit tests found them. Before their fix, three cluster tests also failed, with a missing quorum,
unresponsive nodes and an unreachable coordinator.

After the fixes, at 58e26f6d:

| Check | Result |
|---|---|
| Unit tests | 34 of 35 programs passed. `node_test` had a faulty fixture on both systems, which 3a6a4ed1 corrects |
| Cluster tests: `etcd_membership`, `etcd_defragmentation`, `catalog_epochs`, `catalog_recovery`, `wrong_catalog`, and `upgrade`, which opens etcd 3.4's data. Fault tests: `etcd_leader_faults`, `faulty_voters`, `voter_replacement`, `pending_events` | 66 of 67 passed. The other is the defragmentation test above |

| Cluster tests: `revocation`, `package`. Fault tests: `cold_starts`, `partitions`, `record_quorum`, `revoked_voters` | All 44 passed |
| Fault tests: `outdated_catalogs`, `recovery_availability` | 3 of 15 ran, and passed |
| `make demo` | Passed |
| `make packages` | It upgraded both packages that had a security update. The installed `.deb` and the wheel passed the check of [Packages](#packages) |

Not run there, for lack of time: the other fault tests, among them `commit_availability`, `machine_lists`, `incomplete_recoveries`, `recovery_durability`,
`retired_hosts` and `revoked_hosts`; the tests of queries, memory limits and Python; and a cluster with members of both etcd 3.4 and 3.5.
