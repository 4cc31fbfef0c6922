# From decoded blocks to VCF and BCF

## Problem

A region scan decodes about 13 bytes per cell. htslib builds one `bcf1_t` per record and formats on one
thread, so output through it would cap `view` at the speed of `bcftools view` on one core, whatever the
cluster delivers.

## Decision

Each worker turns its block into `OutputRecord`s, formats them and compresses the result; the calling thread
only writes. A record is BCF-typed bytes plus, per field, one pointer per batch. Cells are copied only when
their width or length differs from the row's, when the batch lacks them, or when the samples are reordered.
VCF text, BCF and the Python arrays all consume these records, so the matrix semantics exist once.

| Option for uncompressed BCF | Outcome |
|---|---|
| Decode into the output records | Not built. AC and AN depend on GT and change the record's size, so the offsets are unknown before decoding. It would also tie the scan to one output format |
| Copy the decoded rows into records | Used for rows under 1 KiB |
| `writev` from the decoded rows | Used otherwise: 0.14 ns per cell, 1% of the decoding time |
| `vmsplice` into a pipe | Not built. The pages must stay unchanged until the reader has consumed them, which the writer cannot observe |

What remains for a pipe or a file is the kernel's copy on one thread.

## Measurements

`format_seconds` of `view --stats` divided by `cell_count`, on generated batches (4,000 samples by 11,326
sites; 64 samples by 897,625 sites for the one-sample rows). The machine had a load of 50 to 85 on 32 cores, so
the figures are high and vary by up to 2x; each is one run unless it is a list. Decoding took 13 to 16 ns per
cell with all fields, and about 2 with GT, in the same runs.

| Change | Case | Before, ns per cell | After |
|---|---|---|---|
| Look up each value's text field by field into 8-byte words, then copy the words without a branch; size the buffer from the previous block | VCF, all fields | 23.7 | 13.8 |
| Interleave digits and separators 8 samples at a time. I had expected the compiler to vectorize the scalar loop well | VCF, GT | 2.57 | 0.77 |
| Copy sizes of 1, 2, 8 and 32 bytes in place of always 16 | BCF, shuffled samples | 10.5 | 7.4 |
| Explicit vectors in the allele count | BCF, GT, two batches | 0.66 | 0.62 |
| One reservation per record, and overlapping moves in place of `memcpy` | BCF, one sample | 295 | 319 |
| The above, with an inline INFO parser and pointer writes in place of `push_back` | BCF, one sample, alternating runs | 163, 281, 279 | 105, 135, 122 |
| The same | VCF, one sample, alternating runs | 506, 390, 492 | 384, 462, 470 |

Wrong guesses:

- The allele count is bound by cache misses on the decoded block, not by instructions.
- `[[gnu::flatten]]` inlines one level in clang, so `read_info_pair` stayed a call and its `optional` went
  through memory. The fast path had to be written out.
- The first integer formatter gave the end of a vector an empty text and had no branch. `bcftools view
  --trim-alt-alleles` writes `missing, end, 1346` for a missing PL, and that printed `.,1346`. Text and arrays
  now ignore what follows the end, as htslib does.

Not improved: with 4 samples from each of 25 batches, merging costs about 500 ns per batch and row, which is
about what decoding them costs. BGZF at level 6 took 262 ns per cell and at level 1 took 100, so compressed
output is bound by libdeflate.

## One batch, straight from the columns

For one sample, building and encoding an `OutputRecord` was a third of `view -Ou`, about 160 ns of
480 per row on the loaded machine. The time went to calls and to stalls: a struct written member by
member was then copied with wider loads.

| Change | Case | Before | After |
|---|---|---|---|
| An inline row reader, a template per FORMAT, copies of 16 bytes, and runs of kept INFO pairs | One sample, BCF; ns per row, from profile shares | 160 | 60 |
| The same reader under the other outputs; one reservation per VCF record and a cached FORMAT text | One sample, VCF; ns per row of the whole scan, on different stores and loads | About 800 | 490 |
| Fields filled in place, and no INFO parse when no pair can be kept | A sample from each of 3 batches, BCF, 2.2 M sites | 3,354 ms | 2,812 ms |
| Absent rows refer to one shared row of missing cells | A gene of 3 batches, 7% of rows absent | 672 ms | 654 ms, within the noise |

The last matters more where most batches lack most rows, which the generator does not produce.

Columnar blocks without row pointers were considered again and not built. Shapes and pointers are
8% of a one-sample `view` and about 20% of a library scan with cached sites, but removing them changes
the codec's output interface and every consumer. Keeping INFO split by key up to the writer would
save an estimated 9% more. What is left of a row, in one profile: the writer 23%, site columns 25%,
cells 17%, the kernel 13%.

## Floats

htslib rounds ties up between 0.0001 and 999999, and uses `%g` outside. A float times a power of ten up to 1e9
is exact in a double, so one multiplication gives the same digits. A unit test compares 900,000 values.

## `--merge-alleles`

The grouping follows bcftools 1.16. On 3,958 random positions with up to 3 records in each of 3 batches:

| Rules | Positions that differ |
|---|---|
| SNPs first, the most frequent allele leads, SNPs and indels join it | 644 |
| Allele counts carry over between the rows of a position; MNPs and complex alleles join when a record has no ALT | 146 |
| Only complex alleles do | 48 |

In all 48, a batch has several records at the position; in those that I read, bcftools takes them in another
order than the file's. Copying its reader's pairing heuristic was not worth it: no cell is lost either way. Two
defects of bcftools are not reproduced: `0|.` becomes `0/.`, and an ID is repeated.

## Contig names with colons

Resolving them needs the contig list, which is a second round trip before the plan. It is fetched only when the
text does not parse, or its contig part has `:`, `*`, `-` or `|`. Braces cover the rest.

## Regions files

Splitting at runs of white space moved END into an empty START column and selected other rows without an error.
A line with a tab is now split at each tab.

[column-batch.md](column-batch.md) describes the columnar rows that later replaced the row reader of one batch.
