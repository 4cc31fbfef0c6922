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


def ingest_records(cluster, directory, name, sample_count, records, *options, header_lines=()):
    """Ingests with `--unlisted reference`. A record's last call repeats up to `sample_count`."""
    rows = [record.split() for record in records]
    lines = [" ".join(row + row[-1:] * (9 + sample_count - len(row))) for row in rows]
    names = [f"{name}_{index}" for index in range(sample_count)]
    header_lines = ['##FILTER=<ID=LowQual,Description="Low quality">', *header_lines]
    path = write_records(directory / f"{name}.vcf", names, lines, header_lines=header_lines)
    cluster.run_command("ingest", "--batch", name, "--unlisted", "reference", *options, path)


def read_rows(cluster, *arguments):
    return [line.split("\t") for line in cluster.run_command(*arguments, "-H").stdout.splitlines()]
