"""ING10, ANS10, ANS16: "A record's span, by which regions find it, ends at `END`" (docs/input.md).

For BCF the span is the record's rlen, whatever END says. htslib 1.24 writes the greater of the
spans of END and SVLEN there, so one record has another span as BCF than as VCF. Callers often count
SVLEN inclusively, as END - POS + 1. Two batches with that same record then give two alleles, each
with a part of the carriers. The script sets rlen as htslib 1.24 does; the control keeps that of
1.16.
"""

import gzip
import struct

from common import Case, format_contig, format_key, run_cases

HEADER_LINES = [
    format_contig("chr1", 10**6),
    format_key("INFO", "END", "1", "Integer"),
    format_key("INFO", "SVLEN", "A", "Integer"),
]
RECORD = "chr1 2000 . A <DEL> . . END=2499;SVLEN=-500 GT 0/1 0/0"


def check_same_record_as_vcf_and_bcf(case: Case) -> str | None:
    case.ingest_batch("--unlisted", "reference", case.write_input("1.vcf", HEADER_LINES, [RECORD]))
    path = case.write_input("2.bcf", HEADER_LINES, [RECORD], case.make_sample_names("T", 2))
    content = bytearray(gzip.decompress(path.read_bytes()))
    record_offset = 9 + struct.unpack_from("<I", content, 5)[0]
    struct.pack_into("<i", content, record_offset + 16, 500 if case.is_control else 501)
    path.write_bytes(content)
    case.ingest_batch("--unlisted", "reference", path, batch="week-2")
    rows = [
        line.split("\t") for line in case.cluster.run_command("count", "-H").stdout.splitlines()
    ]
    actual = [f"END={row[13]} AC={row[4]} AN={row[5]} AF={row[6]}" for row in rows]
    if len(rows) == 1 and rows[0][4:6] == ["2", "8"]:
        return None
    return f"count of one record in two batches gives {actual}, expected one row with AC=2 AN=8"


run_cases(check_same_record_as_vcf_and_bcf)
