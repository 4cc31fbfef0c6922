# Arrays for Python

## Problem

VCF Zarr arrays are rectangular, so their shapes and integer widths depend on every selected row, and a scan
delivers rows in blocks. Python should reach 0.9x the C++ library and 2x zarr-python.

## Decision

The conversion is in the C++ library (`src/client/arrays/`), on the scan's workers, from the same records as VCF
and BCF. The module only wraps the buffers and creates the string objects.

| Option for `read` | Outcome |
|---|---|
| Convert each block, then `numpy.concatenate` | Not built: a second copy of the padded arrays, on one thread |
| A site-only scan for the shapes, then a scan into the final arrays | Not built: two snapshots may differ, and `non_reference` needs the cells to count the rows |
| Hold the decoded blocks, then convert them in parallel | Chosen. It holds the decoded cells beside the arrays |

Strings are object arrays, because a fixed width would give every allele the size of the longest deletion.

Each call runs on another thread while the caller waits without the GIL and checks for signals, so Ctrl-C also
ends a call that is blocked on the network.

## Results

`make bench NAME=query_interfaces ARGS=--sites=60000`, on an idle 32-core AMD EPYC VM, with 12 local machines, 4
client threads and warm caches. Milliseconds: the median of three runs, each the median of five alternating
repeats. zarr-python has the faster of two chunk shapes, and does not read the masks.

| Query (rows by samples) | C++ decoded blocks | C++ `scan_arrays` | Python `scan` | C++ `read_arrays` | Python `read` (range) | zarr-python |
|---|---|---|---|---|---|---|
| 36 by 2,000, GT | 5.0 | 4.6 | 5.9 | 4.4 | 5.7 (5.4-5.9) | 89 |
| 36 by 2,000, all fields | 8.6 | 9.2 | 9.4 | 7.7 | 9.6 (9.2-9.7) | 199 |
| 3,777 by 2,000, GT | 10.1 | 12.5 | 12.9 | 10.7 | 12.8 (12.2-13.6) | 86 |
| 3,777 by 2,000, all fields | 57.9 | 69.6 | 68.4 | 96.0 | 73.8 (72.2-76.3) | 265 |
| 56,540 by 1, GT | 6.1 | 9.7 | 12.7 | 12.0 | 16.2 (15.5-16.5) | 134 |
| 56,540 by 1, all fields | 9.3 | 15.2 | 16.6 | 16.6 | 20.1 (19.0-20.3) | 186 |

`read` is 3.6 to 21 times as fast as zarr-python. Against the same arrays in C++, `scan` reaches 0.76 to 1.02x
and `read` 0.74 to 1.30x, so 0.9x is missed in 7 of the 12 cases. The profile shows about a millisecond per call,
one object reference per ID and allele under the GIL, and glibc's allocator in place of mimalloc. I did not find
out why C++ `read_arrays` is the slower on the largest case; in Python, clearing new pages is 37% of that case.

| Feature, same runs | 36 rows: CLI | Python | bcftools | 3,777 rows: CLI | Python | bcftools |
|---|---|---|---|---|---|---|
| `--freeze`, `-Ou` | 49 | 7.9 | 7.5 | 127 | 59 | 81 |
| `-Ov` | 53 | 9.4 | 15 | 152 | 85 | 718 |
| `-Ob` | 73 | 27 | 21 | 572 | 518 | 685 |
| `-Oz` | 94 | 49 | 43 | 1,180 | 1,105 | 1,697 |
| `--gene`, two batches | 55 | 12 | | 223 | 139 | |
| `-R`, 10,000 and 1,000,000 intervals | 58 | 16 | | 698 | 628 | |
| `--merge-alleles` | 55 | 11 | 21 | 230 | 144 | 777 |
| `count` | 36 | 5.6 | | 50 | 17 | |

The CLI takes 30 to 90 ms more than a connected client, for loading its libraries, TLS handshakes and cold caches
and memory, and so loses to bcftools on a local file for small queries and for `-Ou` at this size.

## Changes

These were measured on a loaded machine, in CPU or elapsed milliseconds per query.

| Change | Case | Before | After |
|---|---|---|---|
| Convert sentinels in runs of 512 cells, not per row; typed fill loops | C++ `scan_arrays`, one sample, GT, CPU | 18.6, 19.6 | 16.7, 16.7 |
| Reuse the threads of calls | Python `read` minus C++, 36 rows, GT and all fields, elapsed | 1.8, 3.3 | 0.4, 0.7 |

The load differed between the runs of the second row, and the idle machine still shows 1.3 and 1.9.

A forked child hung at exit, in destructors that joined the parent's threads. It now leaks those objects.

## Conversion by column

For one sample the conversion took 90% of a `read`: each row was built as a record twice, once to measure and once
to write it, and each allele was appended to two vectors. Now the site columns are converted by column, one batch's
cells in runs of equal shape, and a string of at most one character is one byte. The two changes were made together.

| `read_arrays`, one sample, 866,173 rows, 10 calls | CPU seconds before | After |
|---|---|---|
| GT | 3.52, 3.09, 2.91 | 0.80, 0.96, 0.88 |
| All fields | 4.96, 4.87, 5.18 | 1.79, 1.81, 1.65 |

The runs alternated at a load of about 90. Python gains the same time, but its ratio to C++ for one sample fell to
0.4 to 0.7: the 4.3 M elements of `variant_allele` and `variant_id` take 47 to 53 ms under the GIL, and 13 to 18 ms
to free. A third of the IDs are `rs` numbers, which each need an object. NumPy's `StringDType` or lazily converted
values would avoid that. Neither was built: the result is to be a plain dictionary of the arrays that sgkit takes.
For a lookup of 6 ms, the header arrays, the statistics and freeing add 0.5 ms.

On an idle machine afterwards, `query_interfaces --sites=60000` gave a `read` of one sample 9.3 ms with GT and 11.3
with all fields, from 16.2 and 20.1, which includes the scan's other changes. C++ took 4.6 and 7.4. So Python is now
under 0.9x in 10 of the 12 cases, and 6.5 to 28 times as fast as zarr-python.

The result has since become a `dict` subclass that creates each array on first use; see
[column-batch.md](column-batch.md).
