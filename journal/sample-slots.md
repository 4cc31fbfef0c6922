# One sample without a shape and an address per field

## Problem

After [the column batch](column-batch.md), one sample's `view -Ou` reached 1.3 to 1.7 times the rows per core-second of 0.1.0, and the
target is 3. A row's 12 bytes of cells had 80 bytes of shapes and addresses in the slab, and 100 bytes of shape columns in the codec.
A block of 4,096 rows touched about 3 MB, so nearly every pass missed the second-level cache of 1 MB: filling the codec's shape
columns took 5 ns for 64 bytes.

The changes were steered at a load of 40 to 150 on 32 vCPUs, by callgrind's instructions per row with AVX2, and by perf's samples.
The batch had 32 samples and 4 INFO keys.

## Options for the codec's output

| Option | Verdict |
|---|---|
| Runs of rows with equal shapes in all fields | Not built. The generator's shapes follow the allele count, but in real files DP and PL change between int8 and int16 every few sites |
| A fixed-width column per field | Not built. The BCF writer would gather 5 columns a row, and strings have no width |
| A slot per site, with the shapes of the site's format | Chosen. The planes of all fields are transposed into 16 bytes a row, and a table per format shuffles them into BCF's types. The shapes are still compared with the site chunk's, as one vector a row |

Sites with floats, 32-bit integers or strings, and selections of more than 16 fields, use the former loops. GT:DS therefore gains
only what the writer does.

## Each change

| Change | Instructions per row: before | After |
|---|---|---|
| Slots in place of a shape and an address per field | 71, and 89 bytes cleared | 8 |
| Transposition and shuffles in place of a scatter per field | 113 | 75 |
| GT's bits gathered once into a word per site, for the calls and the output | 37 | 23 |
| The depth predictor's loop keeps only its recurrence | 41 | 18 |
| The joiner writes into the records, and copies 32 bytes where a branch on 16 was mispredicted at multi-allelic sites; AC, AN and AF stay a dictionary | 171 | 111 |
| A field whose shapes follow from the allele counts gets no shape columns. Fields of real files whose type varies do not gain | 73 | not counted apart; 7% of the workers' samples before it |

The first four rows together took the client's user time from 143 to 129 ns a row, and the fifth to 113. The samples of the depth
predictor did not fall with its instructions: its recurrence bounds it.

| Other change | Before | After |
|---|---|---|
| Python creates the names and dimensions once per layout: ns per row on the calling thread | 25 | 17 to 22 |
| The Carriers operator reads GT's words, together with the uniform fields: the nodes' ns per stored row of `--non-reference`, 4 and 15 keys | 146; 179 | 100; 117 |
| Arrays: cells of up to 8 numbers by table, and the usual alleles and filter without a branch | | not measured apart |

## Wrong guesses

- I expected the slots alone to take a third off the client. They took a tenth, because the descriptors that check the shapes read
  the same cold columns again.
- I took `mi_malloc`, at 4% of the profile, for too many calls. A block makes 213, and each takes about 100 ns, since its free list
  leads to a line that is not in the cache. No caller makes more than 12, so they stayed.
