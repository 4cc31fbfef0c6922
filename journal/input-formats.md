# VCF versions and exact values

Debian 12 has htslib 1.16, which predates VCF 4.4. The behavior of htslib 1.24 below was observed
through pysam.

## Phase prefixes

Under a 4.4 header, htslib 1.24 reads bit 0 of a call's first code as that allele's phase: `0|1` is
the codes 3 5, and 2 5 is `/0|1`. It writes 3 5 under a 4.2 header too, while 1.16 always writes 2 5.
Stored batches therefore hold both, with no meaning.

| Option | Result |
|---|---|
| Store the bit as BCF 4.4 does | Every phased or haploid call of a 4.4 text file is rewritten, and each derived cell must know the version |
| Refuse prefixes | Valid files cannot be stored |
| Store whether the phase differs from the implicit one, with a flag in the manifest | Chosen. Ordinary calls keep their codes, and earlier batches need no migration |

The cost is a copy of GT in BCF output under a 4.4 header, and text written sample by sample when a
selected batch has prefixes. Neither has been timed.

## Spans of earlier batches

Their manifests and site indexes bound ends without SVLEN, and manifests are immutable. Readers
therefore ignore those bounds and extend each page's spans, which reads the contig's site pages up
to the region. Doing so for every batch that declares SVLEN would slow ordinary 4.2 files, which
have END, so it is limited to 4.4 and later and to headers without END. FORMAT/LEN is in the tiles,
where the same approach would read a contig of cells; a warning was tried first, but left wrong
answers. Such a query now reads the batch's sites, and is refused at a block without END. Refusing by
the header alone would also refuse files whose blocks have both keys.

## Wrong guesses

- Giving every undeclared reserved key its Type changed `AF=0.150` and `GL=-0.00` in 19 of the
  specification's test files. A key now stays a String if its first values would be respelled.
- Refusing every last line without a newline refused a complete public file of 2,535 samples. A
  compressed stream has an end marker, so only plain text gets the strict rule.
- Refusing each GT index beyond ALT would refuse `passed_body_alt.vcf`, which calls `0|1` at `ALT=.`.
- Keeping the narrowest integer type in Python saved memory, but 100 + 100 gave -56. int16 moves
  that fault to PL, so keys are int32, at up to 4 times the memory. GT stays narrow.

## Expansion of a line

BCF pads each sample to the longest value, so 100 lines of 20,000 samples with one 5 kB cell each
are 8.6 MB of text and 10 GB of records. Reads, blocks and each thread's segment are now bounded by
decoded size, and that file peaks at 943 MiB under `--memory-limit 1G` (one run).

The size comes from one more pass over the sample columns, which also finds the numbers that need an
exact check. On Hail's 100-sample test file it takes 26 to 27% of the CPU time of `vcf_parse` (three
runs). A parser of our own could do both in one pass.
