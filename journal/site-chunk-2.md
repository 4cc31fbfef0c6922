# Site chunk format 2, and reading only the selected rows and keys

## Problem

One genome of 600 M rows with 15 INFO keys reads 23 GB of site columns beside 1.2 GB of cells, whatever
the row filter. A page of [format 1](site-chunk.md) has about 72 zstd frames, and no access by row or key. A
lookup received each batch's site index, 8.2 of its 14.5 kB, and waited a round trip for it.

**Every time here is CPU time on a machine with a load of 60 to 130 on 32 cores.** Repeats differed by up
to 1.5 times, so small steps were judged by callgrind's instruction counts. Byte counts are exact.

## Design

| Question | Options | Choice |
|---|---|---|
| Entropy stage | Huffman byte planes cost 0.8 ns a byte and have no row access. Plain bit packing loses 2 to 3 bits on every skewed column | Bit packing in up to 4 levels, with a bitmap or a list of the outliers. A geometric column of 2 bits of entropy takes under 2.7 |
| Floats | Their 4 bytes, or a decimal mantissa and exponent | Decimals, where they give back the same bits. This pays for the weaker entropy stage: QUAL went from 2.56 to 2.15 bytes |
| Strings, vectors and numbers | A codec per type, or one | One: a template (prefix, element type and count) per value, under an optional dictionary. dbSNP IDs are a prefix and a number: 1.60 to 1.13 bytes |
| Decoded form | I first proposed BCF pairs by site, interleaved by the decoder | A column per key. The arrays need that form, and recomputing AC needs no parsing |
| Keys on disk | A key directory inside each page gives a lookup 7 ranges, but `--info` a small read per page. A column per key makes the index unbounded | 32 key columns, by dictionary index modulo 32. A lookup with 15 keys reads 21 ranges instead of 6 |
| Sites that disagree on the key order | A permutation per site, or a key twice in the order | The latter, up to 16 times; beyond that, the page's INFO is in format 1 |
| A node's result | Decoding and encoding again costs what format 1 costs below | The node selects packed integers and packs them again, and never builds a value |
| AC, AN and AF of a sample subset | They are recomputed, but only where the record had them | Only their presence is read |
| Lookups | Send part of the index, or search on the node | The node searches, from the manifest's span, and returns up to 8,192 sites at once |
| Erasure of a format 1 chunk | Upgrade it, or keep its version | Keep it. The encoder of format 1 is needed for irregular INFO anyway |

## Codec

`fidelis-site-chunk FILE`; 500 samples, 180,000 sites with 4 keys and 200,000 of `--realistic` with 15.
Nanoseconds per stored site, with checksums; AVX-512, and AVX2 in parentheses.

| | 4 keys: format 1 | Format 2 | 15 keys: format 1 | Format 2 |
|---|---|---|---|---|
| Bytes per site | 9.40 | 8.14 | 26.14 | 21.90 |
| Encode and verify | 700 (953) | 296 (500) | 2,211 (2,171) | 926 (997) |
| Decode all | 69 (66) | 20 (26) | 120 (148) | 42 (55) |
| Without INFO | 38 (28) | 9 (13) | 28 (24) | 11 (11) |
| With one key | 48 (55) | 13 (18) | 56 (72) | 16 (18) |
| Select 10% on the node | 131 (105) | 21 (31) | 207 (229) | 52 (47) |
| Decode those in the client | 6 (7) | 4 (6) | 12 (12) | 12 (13) |

Format 2 uses the same 256-bit kernels with both instruction sets, so their difference is mostly noise. The roofline
is the output: a site with 15 keys decodes to about 220 bytes, which are zeroed, written and later freed, so about
7 ns at an assumed 64 bytes per ns. The rest is flat; no function has over a seventh of it.

| File | Bytes per site: format 1 | Format 2 | Decode, ns: format 1 | Format 2 |
|---|---|---|---|---|
| Hail, 100 samples | 55.5 | 40.3 | 282 | 83 |
| 1000 Genomes | 14.2 | 11.7 | 119 | 55 |
| cyvcf2 and Glow, one short page each | 163.6, 98.5 | 138.0, 73.4 | 1,452, 647 | 1,017, 529 |
| Imputed (gwasurvivr) | 13.3 | **14.0** | 55 | 18 |
| A synthetic gVCF | 5.0 | 4.6 | 57 | 16 |
| Synthetic, 3 sites per contig | 187.6 | 162.3 | 2,595 | **3,499** |
| Synthetic, CSQ and IDs such as `chr1:1000005:A:C` | 13.7 | **16.7** | 179 | 152 |

The imputed file has floats of 6 significant digits. The last has IDs of one length, which format 1 stores by byte
position; that was not built again, because one indel in a page defeats it. Both losses are small beside the cells.

A genome, a BED file, `--info` and `--non-reference` gave the same BCF records from a store of 8c8f859 and from one
of format 2, also with 3 of 8 machines killed.

## Each step

| Change | Gain by itself |
|---|---|
| First version: 8 interleaved lanes, outliers by a scalar loop | 15 keys: decoding 119 to 47 ns, 26.1 to 21.9 bytes |
| A plain bit stream with byte shuffles; outliers and dictionary codes by table permutes | Decoding 42 to 38 ns, selecting 10% 49 to 38. The lanes had left every list under 256 values to scalar code |
| A minimum per level of outliers | A nearly constant QUAL took 312 bytes a page, and failed the test that format 1 passes with under 256 |
| Own exponents for mantissas over 2²² | The imputed file from 14.5 to 14.0 bytes |
| Words instead of `memcmp` in the encoder's hash table, smaller samples for the widths | Not separable from the noise; real files grew by up to 1.7% |
| Reading single rows by rank instead of unpacking all | Instructions per stored site: 187 to 157 at 1% of the rows, 214 to 192 at 3%, 300 to 305 at 10%; so used up to 1 in 16. I had expected half: dictionaries still need all codes, and a page has a fixed cost |
| Vector stores for a key's numbers, and for valueless pairs | 578 to 529 instructions per site |
| Format 1 skips the streams of unread keys | One key of 15: about 120 to 56 ns. It still decodes their codes, to find their ends |
| Format 1 selects rows before it copies values | At 1% of the rows, 1,745 to 1,124 instructions per stored site, a count that includes the run of format 2 |

## Received bytes

8 nodes, one batch of 64 samples and about 2.9 M sites, the CLI. Bytes of site chunks, against 8c8f859.

| Query | 4 keys: 8c8f859 | Now | 15 keys: 8c8f859 | Now |
|---|---|---|---|---|
| One variant | 65,536 | 178 | 122,880 | 362 |
| One gene | 98,304 | 30,316 | 102,400 | 21,689 |
| A genome, MB | 27.0 | 18.6 | 69.6 | 58.8 |
| With `--no-info` | 17.8 | 15.2 | 17.2 | 15.0 |
| With `--info MQ` | | 18.6 | | 18.3 |
| With `--non-reference`, 14% and 12% of the rows | 27.0 | 3.1 | 69.6 | 7.9 |
| With a BED file of 1.8% and 0.5% of the rows | 30.0 | 0.62 | 73.2 | 0.66 |
| All chunk files, MB | 1,605 | 1,597 | 1,619 | 1,595 |

- The gene first took the index and whole pages, and so 127 and 156 kB: each column is rounded to 4 KiB. Searching
  on the node for any small selection fixed that.
- Row selection saves no disk reads, since nearly every page has a carrier. Key selection does.
- A selected row of format 1 is encoded again, so its node spends more CPU time than the client saves: with 12% of
  the rows and 15 keys, the nodes took 308 ns per stored row, cells included, against 149 with format 2.
  At 1% the encoding is negligible.
- A client that repeats a search reads the index and the pages after all, so that it needs no round trip the third time.
