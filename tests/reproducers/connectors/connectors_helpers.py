"""Set-up that the scripts of this directory share."""

from pathlib import Path


def write_records(path, sample_names, records, version="4.2", header_lines=()):
    """Writes a VCF of GRCh38 whose `records` have their columns separated by spaces."""
    lines = [f"##fileformat=VCFv{version}"]
    for name, length in [("chr1", 248956422), ("chrX", 156040895), ("chrY", 57227415)]:
        lines.append(f"##contig=<ID={name},length={length}>")
    lines += [
        '##INFO=<ID=END,Number=1,Type=Integer,Description="End position">',
        '##INFO=<ID=SVLEN,Number=A,Type=Integer,Description="Length">',
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
        *header_lines,
        "\t".join(
            [
                "#CHROM",
                *["POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"],
                *sample_names,
            ]
        ),
        *("\t".join(record.split()) for record in records),
    ]
    Path(path).write_text("\n".join(lines) + "\n")
    return path
