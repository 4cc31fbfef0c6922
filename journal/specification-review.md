# Review against the specifications

## Problem

The output paths, the matrix rules and the certificates were tested mostly against bcftools 1.16 and plink2 2.00a3,
which predate VCF 4.4. A model that had written none of the code read it against the specifications, and ran each
suspected deviation on a local cluster.

| Specification | Text | Code read |
|---|---|---|
| VCF 4.5, BCF 2.2 | `VCFv4.5.tex` of samtools/hts-specs: the fields, the keys of structural variants, and BCF up to its vectors. Not the section on gVCF blocks | `query/view`, `query/calls`, most of `matrix` and of the writers in `formats/vcf`; of its input, the header, the record decoder and the value checks |
| PGEN, PVAR, PSAM | `pgen_spec.tex` of chrchang/plink-ng | `formats/pgen`, `pgen_output.cc` |
| BGZF, DEFLATE | Not opened; zlib and htslib decide | `formats/deflate`, `bgzf_compressor.cc` |
| Arrow | Not opened; pyarrow decides | `arrow_columns.cc`, `arrow.py` |
| X.509 | Not opened; `openssl verify -x509_strict` decides | `certificate*.cc`, `tls_context.cc`, `server_trust.cc` |

## Fixed

The tests are in `tests/cluster/test_vcf_specification.py` unless the row names another.

| Input | Was | Is |
|---|---|---|
| `<DEL>,<DUP>` with SVLEN=10,20, merged with `<DEL>` of 20 | One `<DEL>` of 10 bases with both carriers, so a wrong AC. Only the records' spans were compared | Separate rows. The same for `<INS>,<INS>` of 1,23 and 12,3, whose lengths were concatenated |
| `<DEL>,<*>` with SVLEN=50 and LEN=5 | A span of 5, so regions missed the deletion. The span of LEN was taken for an END | The greater span (`SpanFollowsEndSvlenAndLen`) |
| CIPOS, MEINFO and the like, split | Every row had the values of all alleles, so a reader took the first allele's | Remapped |
| RUS and the other repeat lists, split | The same | Dropped. Remapping them needs RN, and RUB also RUC |
| Number=M, split or merged | Unchanged beside other alleles, or trimmed ones | An error that names the field |
| A haploid call with ALT=., merged | Three likelihoods, because one value fits every ploidy | The ploidy of GT |
| SVLEN, merged | Missing for the alleles that the first batch lacks | From every batch |
| `G,<*>` with LEN for its reference samples | The block covered nothing, so later rows were missing | It covers them |
| A space in INFO, to PGEN | plink2 silently cut INFO there | `%20` (`test_pgen.py`) |
| Number=G of a ploidy above 2 | Refused, as by `bcftools norm` | Remapped. The length alone is not trusted: 10 values beside `0/1` are still refused |
| A local field of only missing values, without LAA | Refused | Accepted, as the specification allows |
| A serial number as `openssl x509 -text` prints it | Not found | Accepted (`test_revocation.py`) |
| The README's `ingest --unlisted reference` | Refused: the generator's indels are not left-aligned | The option is gone from the example. The generator stays, because the published measurements pin its output |

A repeated INFO key, which VCF forbids, already behaved consistently across batches: its first value counts. It now has
a test.

## Confirmed without a change

- Three batches with 250 of 300 keys each, in different orders, with gaps in IDX and one name for INFO, FORMAT and
  FILTER: bcftools reads from the BCF exactly the VCF, under five selections of keys and rows.
- Integers at the reserved values of 8 and 16 bits, NaN, infinities, missing elements, percent encoding, phase prefixes,
  Number=P, and the specification's example of local alleles.
- DEFLATE: no fault found in the bounds of lengths, distances and codewords. A block that does not fit falls back to
  libdeflate. The random tests of `bgzf_test.cc` cover these, and incompressible input.
- pgenlib reads the ALT counts that Python's arrays give.
- Arrow: pyarrow owns the C interfaces, and each batch of calls is fully validated. A stream exported through
  `__arrow_c_stream__` passes full validation with the right null counts, and one that is never read is released. Blocks
  are cut by size far below the 32-bit offsets; no overflow was provoked.
- Server, issuer, user and etcd certificates pass strict verification. After two rotations, new server and user
  certificates do so under each of the three roots. Issuers have `pathlen:0`, and dates from 2050 on are GeneralizedTime.
- Six sample, group and region files in 297 spellings: none was misread, and each refusal names its cause.

## Deviations that stay

| Deviation | Reason |
|---|---|
| A difflist of exactly 256 samples has 2-byte indexes; the PGEN text says 1 | plink2 reads 2 (`test_pgen.py`) |
| Certificates of users and servers have no subject key identifier | Strict verification does not need it |
| END decides a span although SVLEN is longer | VCF 4.5 forbids such a record, and bcftools 1.16 uses END |
| A `%` of a batch before VCF 4.3 is not encoded under a later header | Cells are returned as they were ingested |
| Two `<CNV:TR>` of one span are one allele, whatever their RUS and RUC | Not attempted: the repeat lists would have to be part of the row key |
| Without GT among `view`'s fields, a ploidy above 2 is still refused | Reading GT for it would slow the usual case |

Wrong guess: plink2 2.00a3 crashed on an export with INFO/PR, which looked like a wrong flag in the `.pgen`. It also
crashes on its own import of the same VCF.
