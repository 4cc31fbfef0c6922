"""Set-up that the scripts of this directory share."""

from pathlib import Path

HEADER_LINES = """##fileformat=VCFv4.2
##contig=<ID=chr1,length=248956422>
##contig=<ID=chrX,length=156040895>
##contig=<ID=chrY,length=57227415>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">""".splitlines()


def write_records(path, sample_names, records, header_lines=()):
    """Each record is `CHROM POS REF ALT INFO FORMAT CELL...`, separated by spaces."""
    columns = ["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"]
    lines = [*HEADER_LINES, *header_lines, "\t".join([*columns, *sample_names])]
    for record in records:
        contig, position, reference, alternates, *rest = record.split()
        lines.append("\t".join([contig, position, ".", reference, alternates, ".", ".", *rest]))
    Path(path).write_text("\n".join(lines) + "\n")
    return path
